package dev.flotilla.storage.log;

import java.nio.ByteBuffer;
import java.util.List;

/** The numbered files that hold a log. Each change is durable when its call returns. */
public interface SegmentFiles {
  List<Long> list();

  /** Fills {@code into} from the start of the file, with zeros for whatever is missing. */
  void read(long segment, byte[] into);

  /** Writes whole blocks, and makes the file if there is none. It is for one thread. */
  void write(long segment, int offset, ByteBuffer blocks);

  /** Makes a file of zeros, so that writes to it change no metadata. False if there is no room. */
  boolean tryAllocate(long segment, int bytes);

  void rename(long segment, long to);

  void delete(long segment);
}
