package io.postrider.cli.io;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Standard output, whose errors are unchecked so that no {@code PrintWriter} hides them. After one, every call fails. */
public final class StandardOutputStream extends OutputStream {
    private static final int FILE_TYPE_MASK = 0xf000;
    private static final int PIPE_TYPE = 0x1000;
    private static final int SOCKET_TYPE = 0xc000;

    private final OutputStream output = new FileOutputStream(FileDescriptor.out);
    private @Nullable IOException failure;

    private static final class WriteException extends UncheckedIOException {
        private static final long serialVersionUID = 1;

        WriteException(IOException cause) {
            super("cannot write to standard output: " + cause.getMessage(), cause);
        }
    }

    /** Returns whether {@code exception} means that the reader of standard output has ended, as {@code head} does. */
    public static boolean isClosedPipe(UncheckedIOException exception) {
        try {
            int fileType = (int) Files.getAttribute(Path.of("/dev/stdout"), "unix:mode") & FILE_TYPE_MASK;
            return exception instanceof WriteException && (fileType == PIPE_TYPE || fileType == SOCKET_TYPE);
        } catch (IOException _) {
            return false;
        }
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        flush();
        try {
            output.write(bytes, offset, length);
        } catch (IOException exception) {
            failure = exception;
            flush();
        }
    }

    @Override
    public void flush() {
        if (failure != null) {
            throw new WriteException(failure);
        }
    }
}
