package dev.flotilla.backup.archive;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import com.google.common.primitives.Ints;
import com.google.common.primitives.UnsignedBytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.flotilla.backup.blob.BlobStore;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Release;
import dev.flotilla.storage.Records;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.function.IntSupplier;
import java.util.zip.CRC32C;

/**
 * Stores messages as objects that prove themselves.
 *
 * <pre>
 * | level: 1 | from level 6, PLAIN or ZSTD: 1 | the message | CRC-32C: 4 |
 * </pre>
 *
 * The checksum covers the object's path, and then the bytes before it.
 *
 * @param level the writer's, which no record in an object is ahead of
 */
record ObjectCodec(BlobStore store, IntSupplier level) {
  private static final int PLAIN = 0;
  private static final int ZSTD = 1;

  /** A request costs as much as 250 KB of traffic, so compressing less saves nothing. */
  private static final int LEAST_COMPRESSED_BYTES = 16 << 10;

  void write(String folder, String name, MessageLite message) {
    prepare(folder, name, message).run();
  }

  /** Encodes the object now. The result puts it. */
  Runnable prepare(String folder, String name, MessageLite message) {
    int writtenAt = level.getAsInt();
    boolean hasCodec = writtenAt >= Archive.SHARING_LEVEL;
    boolean compresses = hasCodec && message.getSerializedSize() >= LEAST_COMPRESSED_BYTES;
    var bytes = new ByteArrayOutputStream(message.getSerializedSize() / 2 + 16);
    bytes.write(UnsignedBytes.checkedCast(writtenAt));
    if (hasCodec) {
      bytes.write(compresses ? ZSTD : PLAIN);
    }
    try (OutputStream output = compresses ? new ZstdOutputStreamNoFinalizer(bytes) : bytes) {
      message.writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    int end = bytes.size();
    bytes.writeBytes(Ints.toByteArray(0));
    byte[] object = bytes.toByteArray();
    ByteBuffer.wrap(object).putInt(end, checksum(folder + "/" + name, object, end));
    return () -> store.put(folder, name, object);
  }

  <T> T read(String folder, String name, Parser<T> parser) {
    String path = folder + "/" + name;
    byte[] object = store.get(folder, name);
    int end = object.length - Integer.BYTES;
    if (end < 1 || ByteBuffer.wrap(object).getInt(end) != checksum(path, object, end)) {
      throw Code.CONFLICT.because("the backup's object " + path + " fails its checksum");
    }
    int writtenAt = Byte.toUnsignedInt(object[0]);
    if (writtenAt > Release.THIS.newestLevel()) {
      throw Code.CONFLICT.because(
          "the backup's object %s is from a later release, at level %s, and this is %s"
              .formatted(path, writtenAt, Release.THIS));
    }
    int start = writtenAt >= Archive.SHARING_LEVEL ? 2 : 1;
    return Records.parse(
        parser,
        start == 2 && object[1] == ZSTD
            ? decompress(new ByteArrayInputStream(object, start, end - start))
            : unsafeWrap(object, start, end - start));
  }

  private static ByteString decompress(InputStream compressed) {
    try (InputStream input = new ZstdInputStreamNoFinalizer(compressed)) {
      return unsafeWrap(input.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static int checksum(String path, byte[] object, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(path.getBytes(UTF_8));
    checksum.update(object, 0, length);
    return (int) checksum.getValue();
  }
}
