package dev.packtable.chaos.fault;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;

/** Packages Java agents that consist of one class. */
final class AgentJars {
    private AgentJars() {}

    /** Writes the jar of {@code agent} to {@code directory}, and returns the JVM option that loads it with {@code argument}. */
    static String createJvmOption(Class<?> agent, Path directory, String argument) throws IOException {
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().putValue("Premain-Class", agent.getName());
        Path jarFile = directory.resolve(agent.getSimpleName() + ".jar");
        String classFile = agent.getName().replace('.', '/') + ".class";
        try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(jarFile), manifest);
                InputStream classBytes = requireNonNull(agent.getResourceAsStream("/" + classFile))) {
            jar.putNextEntry(new JarEntry(classFile));
            classBytes.transferTo(jar);
        }
        return "-javaagent:" + jarFile + "=" + argument;
    }
}
