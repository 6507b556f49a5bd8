package dev.packtable.chaos.fault;

import java.io.File;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;
import org.jspecify.annotations.Nullable;

/**
 * A Java agent that makes a storage node's disk slow while a file exists. It delays the sync of the watermark, for which
 * every write waits. Its jar has only this class, which must use only the JDK.
 */
public final class SyncDelayAgent implements ClassFileTransformer {
    private static final String WATERMARK_CLASS = "dev/packtable/cluster/storage/WatermarkFile$MappedWatermark";
    private static final long DELAY_MILLIS = 400;

    private final String triggerPath;

    private SyncDelayAgent(String triggerPath) {
        this.triggerPath = triggerPath;
    }

    public static void premain(String triggerPath, Instrumentation instrumentation) {
        instrumentation.addTransformer(new SyncDelayAgent(triggerPath));
    }

    /** The transformed class calls this. */
    public static void sleepIfFileExists(String path) throws InterruptedException {
        if (new File(path).exists()) {
            Thread.sleep(DELAY_MILLIS);
        }
    }

    @Override
    public byte @Nullable [] transform(
            ClassLoader loader, String className, Class<?> redefinedClass, ProtectionDomain domain, byte[] classBytes) {
        if (!WATERMARK_CLASS.equals(className)) {
            return null;
        }
        ClassFile format = ClassFile.of();
        return format.transformClass(format.parse(classBytes), ClassTransform.transformingMethodBodies(this::addDelay));
    }

    private void addDelay(CodeBuilder code, CodeElement element) {
        if (element instanceof InvokeInstruction call && call.name().equalsString("force")) {
            code.loadConstant(triggerPath)
                    .invokestatic(
                            ClassDesc.of(SyncDelayAgent.class.getName()),
                            "sleepIfFileExists",
                            MethodTypeDesc.of(ConstantDescs.CD_void, ConstantDescs.CD_String));
        }
        code.with(element);
    }
}
