import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.github.luben.zstd.ZstdInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;

/**
 * Takes the SQLite library out of a conda package, which it downloads once. The arguments are the
 * package's URL, its SHA-256, the folder that keeps downloads, and the folders to put it in.
 */
final class FetchSqlite {
  private static final int TIMEOUT_MILLIS = 60_000;

  public static void main(String[] arguments) throws Exception {
    URI url = URI.create(arguments[0]);
    String sha256 = arguments[1];
    Path kept = Path.of(arguments[2], Path.of(url.getPath()).getFileName().toString());
    if (!Files.exists(kept) || !sha256(Files.readAllBytes(kept)).equals(sha256)) {
      byte[] downloaded = download(url, kept);
      if (!sha256(downloaded).equals(sha256)) {
        throw new IOException(url + " does not have the SHA-256 " + sha256);
      }
      replace(kept, downloaded);
    }
    byte[] library = unpack(kept);
    for (String folder : List.of(arguments).subList(3, arguments.length)) {
      replace(Path.of(folder, "libsqlite3.so"), library);
    }
  }

  private static byte[] download(URI url, Path kept) throws IOException {
    URLConnection connection = url.toURL().openConnection();
    connection.setConnectTimeout(TIMEOUT_MILLIS);
    connection.setReadTimeout(TIMEOUT_MILLIS);
    try (InputStream body = connection.getInputStream()) {
      return body.readAllBytes();
    } catch (IOException e) {
      throw new IOException("cannot download %s; save it as %s".formatted(url, kept), e);
    }
  }

  /** A package is a zip file around a tar file, in which the library's shorter names are links. */
  private static byte[] unpack(Path conda) throws IOException {
    String files = "pkg-" + conda.getFileName().toString().replace(".conda", ".tar.zst");
    try (FileSystem zip = FileSystems.newFileSystem(conda);
        TarArchiveInputStream tar =
            new TarArchiveInputStream(
                new ZstdInputStream(Files.newInputStream(zip.getPath(files))))) {
      for (TarArchiveEntry entry; (entry = tar.getNextEntry()) != null; ) {
        if (entry.getName().startsWith("lib/libsqlite3.so") && !entry.isSymbolicLink()) {
          return tar.readAllBytes();
        }
      }
    }
    throw new IOException(conda + " holds no SQLite library");
  }

  /** Another build may be reading the file, and a running node may have it mapped. */
  private static void replace(Path file, byte[] content) throws IOException {
    Path next = Files.createDirectories(file.getParent()).resolve(UUID.randomUUID() + ".part");
    Files.move(Files.write(next, content), file, ATOMIC_MOVE);
  }

  private static String sha256(byte[] content) throws Exception {
    return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(content));
  }
}
