package dev.flotilla.hrana;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterables;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import dev.flotilla.wire.hrana.Row;
import dev.flotilla.wire.hrana.StmtResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Reads a result's rows, of which a large one keeps most encoded. */
public final class ResultRows {
  private ResultRows() {}

  /** Each is decoded when it is reached. */
  public static Iterable<Row> of(StmtResult result) {
    if (result.getMoreRows().isEmpty()) {
      return result.getRowsList();
    }
    return Iterables.concat(
        result.getRowsList(), () -> decode(result.getMoreRows().newCodedInput()));
  }

  private static Iterator<Row> decode(CodedInputStream in) {
    return new AbstractIterator<>() {
      @Override
      protected @Nullable Row computeNext() {
        try {
          return in.isAtEnd()
              ? endOfData()
              : in.readMessage(Row.parser(), ExtensionRegistryLite.getEmptyRegistry());
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    };
  }
}
