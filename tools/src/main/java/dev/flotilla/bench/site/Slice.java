package dev.flotilla.bench.site;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.flotilla.bench.load.Audit;
import dev.flotilla.bench.measure.Sample;
import java.io.IOException;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/**
 * One line of a site's record: some of what happened in one second. Slices add up, within a second
 * and across sites.
 *
 * @param second of Unix time; a request belongs to the second in which it was due
 * @param waits compressed histograms of microseconds
 * @param wrong examples of wrong answers
 * @param charges only in the last line of a run that was audited
 */
record Slice(
    long second,
    Map<String, Long> counts,
    Map<String, byte[]> waits,
    List<String> wrong,
    List<Audit.Charge> charges) {

  static final String OFFERED = "offered";
  static final String ANSWERED = "answered";
  static final String WRONG = "wrong";
  static final String ERROR = "error ";
  static final String NODE_CPU_MICROS = "node_cpu_micros";
  static final String GENERATOR_CPU_MICROS = "generator_cpu_micros";
  static final String WOKEN = "woken";
  static final String STORE_OPERATIONS = "store_operations";
  static final String STORE_ROWS = "store_rows";
  static final String SEND_DELAY = "send_delay";

  /** The names of the waits that are also kept with their round trips between sites left in. */
  static final Map<Sample.Kind, String> WHOLE =
      Map.of(
          Sample.Kind.WARM_READ, "whole_warm_read",
          Sample.Kind.WRITE, "whole_write",
          Sample.Kind.WAKE_UP, "whole_wake_up",
          Sample.Kind.CREATE_TO_FIRST_ANSWER, "whole_create_to_first_answer");

  private static final ObjectMapper JSON = new ObjectMapper();

  static List<Slice> readAll(Path record) throws IOException {
    try (MappingIterator<Slice> lines = JSON.readerFor(Slice.class).readValues(record.toFile())) {
      return lines.readAll();
    }
  }

  void writeTo(Writer record) throws IOException {
    record.write(JSON.writeValueAsString(this) + "\n");
    record.flush();
  }

  /** Two digits, so that a second's histogram takes a few hundred bytes. */
  static Histogram histogram() {
    return new Histogram(2);
  }

  static byte[] encode(Histogram histogram) {
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    return Arrays.copyOf(buffer.array(), histogram.encodeIntoCompressedByteBuffer(buffer));
  }

  static Histogram decode(byte[] bytes) {
    try {
      return Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(bytes), 0);
    } catch (DataFormatException e) {
      throw new IllegalArgumentException("a histogram in the record is damaged", e);
    }
  }
}
