package dev.packtable.chaos.fault;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A Java agent that adds a fixed offset to the wall clock of its JVM, and leaves the monotonic clock alone. The clock is
 * read by native methods, so it rewrites their callers. Its jar has only this class, which must use only the JDK.
 */
public final class ClockOffsetAgent implements ClassFileTransformer {
    private static final String MILLIS_METHOD = "currentTimeMillis";

    /** The method of {@code jdk.internal.misc.VM} on which {@code Instant.now} is built. */
    private static final String NANOS_METHOD = "getNanoTimeAdjustment";

    private final Duration offset;

    private ClockOffsetAgent(Duration offset) {
        this.offset = offset;
    }

    /** Writes the agent's jar to {@code directory}, and returns the JVM option that loads it with {@code offset}. */
    static String createJvmOption(Path directory, Duration offset) throws IOException {
        return AgentJars.createJvmOption(ClockOffsetAgent.class, directory, String.valueOf(offset.toSeconds()));
    }

    public static void premain(String offsetSeconds, Instrumentation instrumentation) {
        instrumentation.addTransformer(new ClockOffsetAgent(Duration.ofSeconds(Long.parseLong(offsetSeconds))));
    }

    @Override
    public byte @Nullable [] transform(
            ClassLoader loader, String className, Class<?> redefinedClass, ProtectionDomain domain, byte[] classBytes) {
        String text = new String(classBytes, ISO_8859_1);
        if (!text.contains(MILLIS_METHOD) && !text.contains(NANOS_METHOD)) {
            return null;
        }
        // The default resolver loads classes, which fails for the class that is being defined.
        ClassFile format = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(
                ClassHierarchyResolver.ofResourceParsing(ClassLoader.getSystemClassLoader())));
        return format.transformClass(
                format.parse(classBytes), ClassTransform.transformingMethodBodies(this::addOffset));
    }

    private void addOffset(CodeBuilder code, CodeElement element) {
        code.with(element);
        if (element instanceof InvokeInstruction call) {
            switch (call.owner().asInternalName() + "." + call.name().stringValue()) {
                case "java/lang/System." + MILLIS_METHOD ->
                    code.loadConstant(offset.toMillis()).ladd();
                case "jdk/internal/misc/VM." + NANOS_METHOD ->
                    code.loadConstant(offset.toNanos()).ladd();
                default -> {}
            }
        }
    }
}
