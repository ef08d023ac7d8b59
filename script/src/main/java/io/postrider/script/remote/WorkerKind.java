package io.postrider.script.remote;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.model.Limits;
import io.postrider.script.javaworker.JavaWorkerMain;
import io.postrider.script.v8.WorkerMain;
import java.util.List;

/** What differs between the worker processes of the two languages. */
enum WorkerKind {
    JAVASCRIPT(WorkerMain.class) {
        // The JVM does little work, so these favor its start-up time and footprint, and stop its periodic threads.
        @Override
        List<String> listJvmOptions(long nodeHeapMib, Limits limits, boolean isDedicated) {
            return List.of(
                    "-Xms8m",
                    "-Xmn2m",
                    "-Xmx512m",
                    "-XX:+UseSerialGC",
                    "-XX:TieredStopAtLevel=1",
                    "-XX:CICompilerCount=1",
                    "-XX:CompileThresholdScaling=5",
                    "-XX:+UnlockDiagnosticVMOptions",
                    "-XX:AsyncDeflationInterval=0",
                    // Javet asks for the host name, which would otherwise wait for a name server.
                    "-Djdk.net.hosts.file=/dev/null");
        }

        @Override
        BatchCodec createCodec(SlotTable slots, NodeInfo location, boolean isDedicated) {
            return new JavaScriptCodec(slots, location, isDedicated);
        }
    },
    JAVA(JavaWorkerMain.class) {
        @Override
        List<String> listJvmOptions(long nodeHeapMib, Limits limits, boolean isDedicated) {
            // A node can have many dedicated workers. Each runs one task at a time, whose briefcase may be an eighth of
            // its heap.
            int coreCount = Math.min(Runtime.getRuntime().availableProcessors(), isDedicated ? 2 : Integer.MAX_VALUE);
            long heapMib = isDedicated ? Math.min(nodeHeapMib, 8L * (limits.maxBriefcaseBytes() >> 20)) : nodeHeapMib;
            return List.of(
                    "-Xms64m",
                    // A mailbox must format and compare text alike on every machine.
                    "-Duser.language=en",
                    "-Duser.country=US",
                    "-Duser.script=",
                    "-Duser.variant=",
                    "-Xmx" + Math.max(MIN_JAVA_HEAP_MIB, heapMib) + "m",
                    "-XX:ActiveProcessorCount=" + coreCount,
                    coreCount == 1 ? "-XX:+UseSerialGC" : "-XX:+UseG1GC",
                    coreCount == 1 ? "-XX:TieredStopAtLevel=1" : "-XX:MaxGCPauseMillis=10");
        }

        @Override
        BatchCodec createCodec(SlotTable slots, NodeInfo location, boolean isDedicated) {
            return new JavaCodec(slots, location);
        }
    };

    private static final long MIN_JAVA_HEAP_MIB = 256;

    final Class<?> mainClass;

    WorkerKind(Class<?> mainClass) {
        this.mainClass = mainClass;
    }

    abstract List<String> listJvmOptions(long nodeHeapMib, Limits limits, boolean isDedicated);

    abstract BatchCodec createCodec(SlotTable slots, NodeInfo location, boolean isDedicated);
}
