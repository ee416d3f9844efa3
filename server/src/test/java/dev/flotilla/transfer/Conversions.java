package dev.flotilla.transfer;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.function.Supplier;

/** Whole imports and exports, from bytes to bytes, each in a scratch space of its own. */
record Conversions(Supplier<Scratch> scratches) {
  /** The pages that an uploaded file or dump becomes. */
  byte[] load(byte[] upload) throws IOException {
    try (Scratch scratch = scratches.get()) {
      return DatabaseCheck.pagesOf(scratch, scratch.appendToInput(upload))
          .read(0, Integer.MAX_VALUE);
    }
  }

  byte[] dump(byte[] file) throws IOException {
    try (Scratch scratch = scratches.get()) {
      DumpWriter writer = DumpWriter.open(scratch, scratch.appendToInput(file));
      ByteArrayOutputStream dump = new ByteArrayOutputStream();
      while (writer.hasNext()) {
        dump.write(writer.next());
      }
      return dump.toByteArray();
    }
  }
}
