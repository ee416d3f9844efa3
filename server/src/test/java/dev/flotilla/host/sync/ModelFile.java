package dev.flotilla.host.sync;

import com.google.protobuf.ByteString;
import dev.flotilla.pages.Page;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;

/** A libSQL replica's file and its write-ahead log, which take frames as libSQL does. */
final class ModelFile {
  static final int FRAME_BYTES = 24 + Page.BYTES;

  /** What a reader sees. */
  final TreeMap<Integer, ByteString> pages = new TreeMap<>();

  final List<ByteString> log = new ArrayList<>();

  /** The connections that hold a reader's lock. */
  final Set<ModelReplica> readers = new HashSet<>();

  /** The client's {@code WalConflict} or {@code SQLITE_BUSY}. */
  static final class Conflict extends RuntimeException {}

  void emptyLog() {
    if (!readers.isEmpty()) {
      throw new Conflict();
    }
    log.clear();
  }

  ModelFile copy() {
    ModelFile copy = new ModelFile();
    copy.pages.putAll(pages);
    copy.log.addAll(log);
    return copy;
  }

  /** Gives the number of the last frame that commits, or {@code after} if none does. */
  int insert(int after, ByteString frames) {
    int committed = after;
    List<Integer> numbers = new ArrayList<>();
    List<ByteString> written = new ArrayList<>();
    for (int at = 0, frame = after + 1; at < frames.size(); at += FRAME_BYTES, frame++) {
      ByteBuffer header = frames.substring(at).asReadOnlyByteBuffer();
      int number = header.getInt();
      int pageCount = header.getInt();
      ByteString page = frames.substring(at + FRAME_BYTES - Page.BYTES, at + FRAME_BYTES);
      if (frame <= log.size()) {
        if (!log.get(frame - 1).equals(page)) {
          throw new Conflict();
        }
      } else if (pageCount == 0 && numbers.contains(number)) {
        written.set(numbers.indexOf(number), page);
      } else {
        numbers.add(number);
        written.add(page);
      }
      if (pageCount > 0) {
        committed = frame;
        commit(numbers, written, pageCount);
        numbers.clear();
        written.clear();
      }
    }
    return committed;
  }

  private void commit(List<Integer> numbers, List<ByteString> written, int pageCount) {
    if (!written.isEmpty()) {
      log.addAll(written);
      for (int i = 0; i < numbers.size(); i++) {
        pages.put(numbers.get(i), written.get(i));
      }
      pages.tailMap(pageCount, false).clear();
    }
  }
}
