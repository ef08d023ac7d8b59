package io.postrider.script.v8;

import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.List;

/** Starts sessions ahead of the connections that are expected, because creating an isolate takes about 30 ms. Thread-safe. */
final class SessionStarter {
    private final WorkerOptions options;
    private final SessionWatchdog watchdog;
    private final ArrayDeque<Session> spareSessions = new ArrayDeque<>();

    SessionStarter(WorkerOptions options, SessionWatchdog watchdog) {
        this.options = options;
        this.watchdog = watchdog;
    }

    /** Returns at least {@code count} sessions that have no connection. */
    synchronized List<Session> ensureSpareSessions(int count) {
        while (spareSessions.size() < count) {
            spareSessions.add(new Session(options, watchdog));
            spareSessions.getLast().start();
        }
        return List.copyOf(spareSessions);
    }

    synchronized void serveConnection(SocketChannel socket) {
        ensureSpareSessions(1);
        spareSessions.remove().connection.complete(socket);
    }
}
