package dev.flotilla.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.pages.Page;
import dev.flotilla.pages.RemoteFile;
import dev.flotilla.sqlite.file.VfsFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.Supplier;

/** Whole imports and exports, from bytes to bytes, each in a scratch space of its own. */
record Conversions(Supplier<TransferSpace> scratches) {
  /** The pages that an uploaded file or dump becomes. */
  byte[] load(byte[] upload) throws IOException {
    return load(upload, QuotedLineEnds.REFUSE);
  }

  byte[] load(byte[] upload, QuotedLineEnds reading) throws IOException {
    try (TransferSpace scratch = scratches.get()) {
      return DatabaseCheck.pagesOf(scratch, scratch.appendToInput(upload), reading)
          .read(0, Integer.MAX_VALUE);
    }
  }

  /** It must be the same from a copy on disk as from pages that are fetched. */
  byte[] dump(byte[] file) throws IOException {
    byte[] dump;
    try (TransferSpace scratch = scratches.get()) {
      dump = dump(scratch, scratch.appendToInput(file));
    }
    RemoteFile.Source source =
        (first, count) ->
            Arrays.copyOfRange(file, (first - 1) * Page.BYTES, (first - 1 + count) * Page.BYTES);
    try (TransferSpace scratch = scratches.get()) {
      assertThat(dump(scratch, new RemoteFile(file.length / Page.BYTES, source)))
          .as("the dump with no copy")
          .isEqualTo(dump);
    }
    return dump;
  }

  private static byte[] dump(TransferSpace scratch, VfsFile file) throws IOException {
    DumpWriter writer = DumpWriter.open(scratch, file);
    ByteArrayOutputStream dump = new ByteArrayOutputStream();
    while (writer.hasNext()) {
      dump.write(writer.next());
    }
    return dump.toByteArray();
  }
}
