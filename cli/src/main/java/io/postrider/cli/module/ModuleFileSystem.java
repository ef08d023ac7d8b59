package io.postrider.cli.module;

import io.postrider.script.resource.TextResources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.NonWritableChannelException;
import java.nio.channels.SeekableByteChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessMode;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.ReadOnlyFileSystemException;
import java.nio.file.attribute.FileAttribute;
import java.util.Map;
import java.util.Set;
import org.graalvm.polyglot.PolyglotException;
import org.graalvm.polyglot.io.FileSystem;

/** The read-only file system through which GraalJS gets imported modules from a {@link ModuleLoader}. */
public record ModuleFileSystem(ModuleLoader loader) implements FileSystem {
    /** The paths below this one are resources of the class path. */
    private static final String RESOURCE_ROOT = "/<postrider>";

    @Override
    public SeekableByteChannel newByteChannel(
            Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes) throws IOException {
        try {
            String text = path.startsWith(RESOURCE_ROOT)
                    ? TextResources.readText(path.normalize().toString().substring(RESOURCE_ROOT.length()))
                    : loader.readImportedModule(path);
            return new BufferChannel(StandardCharsets.UTF_8.encode(text));
        } catch (IllegalArgumentException | UncheckedIOException exception) {
            throw new IOException(exception.getMessage(), exception);
        } catch (PolyglotException exception) {
            throw new IOException("cannot load " + path + ": " + exception.getMessage(), exception);
        }
    }

    @Override
    public Path parsePath(URI uri) {
        if (!"file".equals(uri.getScheme())) {
            throw new UnsupportedOperationException("cannot import " + uri + "; only files and packages are available");
        }
        return Path.of(uri);
    }

    @Override
    public Path parsePath(String path) {
        return Path.of(path);
    }

    @Override
    public void checkAccess(Path path, Set<? extends AccessMode> modes, LinkOption... options) throws IOException {
        if (!path.startsWith(RESOURCE_ROOT)) {
            path.getFileSystem().provider().checkAccess(path, modes.toArray(AccessMode[]::new));
        }
    }

    @Override
    public Path toAbsolutePath(Path path) {
        return path.toAbsolutePath();
    }

    @Override
    public Path toRealPath(Path path, LinkOption... options) throws IOException {
        return path.startsWith(RESOURCE_ROOT) ? path.normalize() : path.toRealPath(options);
    }

    @Override
    public Map<String, Object> readAttributes(Path path, String attributes, LinkOption... options) throws IOException {
        return Files.readAttributes(path, attributes, options);
    }

    @Override
    public DirectoryStream<Path> newDirectoryStream(Path directory, DirectoryStream.Filter<? super Path> filter) {
        throw new UnsupportedOperationException("imports do not list directories");
    }

    @Override
    public void createDirectory(Path directory, FileAttribute<?>... attributes) {
        throw new ReadOnlyFileSystemException();
    }

    @Override
    public void delete(Path path) {
        throw new ReadOnlyFileSystemException();
    }

    private record BufferChannel(ByteBuffer content) implements SeekableByteChannel {
        @Override
        public int read(ByteBuffer destination) {
            if (!content.hasRemaining()) {
                return -1;
            }
            int byteCount = Math.min(content.remaining(), destination.remaining());
            destination.put(content.slice(content.position(), byteCount));
            content.position(content.position() + byteCount);
            return byteCount;
        }

        @Override
        public long position() {
            return content.position();
        }

        @Override
        public SeekableByteChannel position(long position) {
            content.position((int) Math.min(position, content.limit()));
            return this;
        }

        @Override
        public long size() {
            return content.limit();
        }

        @Override
        public int write(ByteBuffer source) {
            throw new NonWritableChannelException();
        }

        @Override
        public SeekableByteChannel truncate(long size) {
            throw new NonWritableChannelException();
        }

        @Override
        public boolean isOpen() {
            return true;
        }

        @Override
        public void close() {}
    }
}
