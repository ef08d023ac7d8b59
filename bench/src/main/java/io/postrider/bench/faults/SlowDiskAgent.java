package io.postrider.bench.faults;

import io.postrider.bench.load.RunClock;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.jspecify.annotations.Nullable;

/** A Java agent that delays a node's file syncs while a file named after its process id exists. */
public final class SlowDiskAgent implements ClassFileTransformer {
    private static final String SYNCING_CLASS = "io/postrider/replication/disk/LocalFile";
    private static final long SYNC_DELAY_MICROS = 2 * RunClock.SECOND;

    private static volatile Path markerFile = Path.of("");

    private SlowDiskAgent() {}

    /** Returns the JVM option that loads the agent from the node's class path. It looks for markers in {@code directory}. */
    static String createJvmOption(Path directory) throws IOException {
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().putValue("Premain-Class", SlowDiskAgent.class.getName());
        Path jar = directory.resolve("agent.jar");
        new JarOutputStream(Files.newOutputStream(jar), manifest).close();
        return "-javaagent:" + jar + "=" + directory;
    }

    static Path getMarkerFile(Path directory, ProcessHandle process) {
        return directory.resolve(Long.toString(process.pid()));
    }

    public static void premain(String directory, Instrumentation instrumentation) {
        markerFile = getMarkerFile(Path.of(directory), ProcessHandle.current());
        instrumentation.addTransformer(new SlowDiskAgent());
    }

    public static void delaySync() {
        if (Files.exists(markerFile)) {
            RunClock.sleepFor(SYNC_DELAY_MICROS);
        }
    }

    @Override
    public byte @Nullable [] transform(
            ClassLoader loader, String name, Class<?> redefined, ProtectionDomain domain, byte[] bytes) {
        if (!SYNCING_CLASS.equals(name)) {
            return null;
        }
        ClassFile classFile = ClassFile.of();
        return classFile.transformClass(
                classFile.parse(bytes), ClassTransform.transformingMethodBodies((code, element) -> {
                    if (element instanceof InvokeInstruction call && call.name().equalsString("force")) {
                        code.invokestatic(
                                ClassDesc.of(SlowDiskAgent.class.getName()), "delaySync", ConstantDescs.MTD_void);
                    }
                    code.with(element);
                }));
    }
}
