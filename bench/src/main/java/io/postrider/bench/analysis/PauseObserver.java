package io.postrider.bench.analysis;

import io.postrider.bench.load.LoadChannel;
import io.postrider.bench.load.LoadObserver;
import io.postrider.bench.load.Progress;
import io.postrider.bench.load.Report;
import io.postrider.bench.load.RunClock;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.ToLongFunction;

/** Finds, for each move of one mailbox, the longest gap in its outputs and in any one client's acknowledgements. */
public final class PauseObserver implements LoadObserver {
    /** A gap that begins this long after a move has returned still counts as the move's. */
    public static final long TRAILING_MICROS = 200 * RunClock.MILLISECOND;

    private final IntUnaryOperator clientIndexOfChannel;
    private final long[] lastAckMicros;
    private final List<Move> moves = new ArrayList<>();
    private long lastOutputMicros;

    private static final class Move {
        long startMicros;
        long endMicros = Long.MAX_VALUE;
        long ackGapMicros;
        long outputGapMicros;
    }

    public PauseObserver(int clientCount, IntUnaryOperator clientIndexOfChannel) {
        this.clientIndexOfChannel = clientIndexOfChannel;
        lastAckMicros = new long[clientCount];
    }

    public synchronized void startMove(long nowMicros) {
        Move move = new Move();
        move.startMicros = nowMicros;
        moves.add(move);
    }

    public synchronized void endMove(long nowMicros) {
        moves.getLast().endMicros = nowMicros;
    }

    @Override
    public synchronized void onAck(LoadChannel channel, long sequence, long intendedMicros, long nowMicros) {
        int clientIndex = clientIndexOfChannel.applyAsInt(channel.getId());
        long gapStartMicros = lastAckMicros[clientIndex];
        lastAckMicros[clientIndex] = nowMicros;
        for (Move move : listMovesSince(gapStartMicros)) {
            move.ackGapMicros = Math.max(move.ackGapMicros, nowMicros - gapStartMicros);
        }
    }

    @Override
    public synchronized void onOutput(long intendedMicros, long nowMicros) {
        for (Move move : listMovesSince(lastOutputMicros)) {
            move.outputGapMicros = Math.max(move.outputGapMicros, nowMicros - lastOutputMicros);
        }
        lastOutputMicros = nowMicros;
    }

    /** A move's pause is the longer of its two gaps. */
    public synchronized void addFigures(Report report) {
        for (Move move : moves) {
            Progress.printLine(
                    "move took %.1f ms; ack gap %.1f ms, output gap %.1f ms",
                    RunClock.toMillis(move.endMicros - move.startMicros),
                    RunClock.toMillis(move.ackGapMicros),
                    RunClock.toMillis(move.outputGapMicros));
        }
        report.addFigure("moveCount", moves.size());
        addDistribution(report, "movePause", move -> Math.max(move.ackGapMicros, move.outputGapMicros));
        addDistribution(report, "ackGap", move -> move.ackGapMicros);
        addDistribution(report, "outputGap", move -> move.outputGapMicros);
        addDistribution(report, "moveDuration", move -> move.endMicros - move.startMicros);
    }

    private List<Move> listMovesSince(long gapStartMicros) {
        int firstIndex = moves.size();
        while (firstIndex > 0 && moves.get(firstIndex - 1).endMicros >= gapStartMicros - TRAILING_MICROS) {
            firstIndex--;
        }
        return moves.subList(firstIndex, moves.size());
    }

    private void addDistribution(Report report, String name, ToLongFunction<Move> getMicros) {
        long[] sorted = moves.stream().mapToLong(getMicros).sorted().toArray();
        report.addFigure(name + "P50Ms", RunClock.toMillis(sorted[sorted.length / 2]))
                .addFigure(name + "MaxMs", RunClock.toMillis(sorted[sorted.length - 1]));
    }
}
