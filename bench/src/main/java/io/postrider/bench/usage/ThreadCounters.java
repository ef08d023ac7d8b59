package io.postrider.bench.usage;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Adds up CPU time by kind, in ticks of 10 ms. This process runs the devices, its children are nodes, and theirs are
 * workers. Their threads are told apart by name, and other processes count whole.
 */
final class ThreadCounters {
    private static final List<String> ROLES_BY_DEPTH = List.of("devices", "node", "worker");
    private static final Pattern NUMBER_SUFFIX = Pattern.compile("[-# ]+\\d.*|[-# ]+$");
    private static final long KERNEL_THREAD_PARENT = 2;

    private final Map<String, Long> totals = new HashMap<>();
    private Map<Path, Long> previousTicks = Map.of();

    private record Task(Path directory, String name, long parentId, long ticks) {
        long getId() {
            return Long.parseLong(directory.getFileName().toString());
        }
    }

    Map<String, Long> readCounters() {
        Map<Path, Long> currentTicks = new HashMap<>();
        List<Task> processes = listTasks(Path.of("/proc"));
        Map<Long, Long> parentIds = new HashMap<>();
        processes.forEach(process -> parentIds.put(process.getId(), process.parentId()));
        for (Task process : processes) {
            int depth = findDepth(process.getId(), parentIds);
            if (depth < 0) {
                addTicks(
                        process.parentId() == KERNEL_THREAD_PARENT ? "kernel threads" : process.name(),
                        process,
                        currentTicks);
                continue;
            }
            for (Task thread : listTasks(process.directory().resolve("task"))) {
                String name = NUMBER_SUFFIX.matcher(thread.name()).replaceFirst("");
                addTicks(ROLES_BY_DEPTH.get(depth) + " " + name, thread, currentTicks);
            }
        }
        previousTicks = currentTicks;
        return totals;
    }

    private void addTicks(String kind, Task task, Map<Path, Long> currentTicks) {
        currentTicks.put(task.directory(), task.ticks());
        long increase = task.ticks() - previousTicks.getOrDefault(task.directory(), 0L);
        if (increase > 0) {
            totals.merge(Usage.THREAD_PREFIX + kind, increase, Long::sum);
        }
    }

    /** Returns the number of generations between this process and {@code processId}, or -1. */
    private static int findDepth(long processId, Map<Long, Long> parentIds) {
        long ancestorId = processId;
        for (int depth = 0; depth < ROLES_BY_DEPTH.size(); depth++) {
            if (ancestorId == ProcessHandle.current().pid()) {
                return depth;
            }
            ancestorId = parentIds.getOrDefault(ancestorId, 0L);
        }
        return -1;
    }

    /** Omits the tasks that end meanwhile. */
    private static List<Task> listTasks(Path parentDirectory) {
        List<Task> tasks = new ArrayList<>();
        try (DirectoryStream<Path> directories = Files.newDirectoryStream(parentDirectory, "[0-9]*")) {
            for (Path directory : directories) {
                try {
                    tasks.add(parseTask(
                            directory, Files.readString(directory.resolve("stat"), StandardCharsets.ISO_8859_1)));
                } catch (IOException _) {
                    // The task has ended.
                }
            }
        } catch (IOException | DirectoryIteratorException _) {
            // The process has ended.
        }
        return tasks;
    }

    private static Task parseTask(Path directory, String stat) {
        int nameEnd = stat.lastIndexOf(')');
        String[] fields = stat.substring(nameEnd + 2).split(" ", 14);
        return new Task(
                directory,
                stat.substring(stat.indexOf('(') + 1, nameEnd),
                Long.parseLong(fields[1]),
                Long.parseLong(fields[11]) + Long.parseLong(fields[12]));
    }
}
