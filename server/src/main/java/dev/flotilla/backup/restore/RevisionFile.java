package dev.flotilla.backup.restore;

import dev.flotilla.pages.Page;
import dev.flotilla.pages.PageReader;
import dev.flotilla.transfer.FileHeader;
import dev.flotilla.wire.pages.Revision;
import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;

/** Writes one revision of a database as a SQLite file. */
final class RevisionFile {
  private static final int PAGES_AT_ONCE = 256;

  private RevisionFile() {}

  static void write(PageReader reader, Revision revision, Path file) throws IOException {
    try (FileOutputStream disk = new FileOutputStream(file.toFile())) {
      OutputStream output = new BufferedOutputStream(disk);
      if (revision.getPageCount() == 0) {
        output.write(FileHeader.emptyDatabase());
      }
      for (int first = 1; first <= revision.getPageCount(); first += PAGES_AT_ONCE) {
        int count = Math.min(PAGES_AT_ONCE, revision.getPageCount() - first + 1);
        for (Page page : reader.read(first, count, revision.getVersion())) {
          output.write(page.bytes());
        }
      }
      output.flush();
      disk.getFD().sync(); // Its source may be deleted next.
    }
  }
}
