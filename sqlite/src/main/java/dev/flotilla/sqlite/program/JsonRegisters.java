package dev.flotilla.sqlite.program;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.primitives.Ints;
import java.util.BitSet;

/**
 * Which of a program's registers may hold JSON, as its instructions are followed in the order of
 * their addresses. A write replaces what a register held, but another branch may bring that back.
 */
final class JsonRegisters {
  private static final int NONE = -1;

  private final BitSet json = new BitSet();

  /** The registers whose JSON a jump brings to each later address. */
  private final SetMultimap<Integer, Integer> arriving = HashMultimap.create();

  /** By register, the step of its last write. */
  private int[] writtenAt = {};

  /** Likewise, the step since which it may have held JSON. */
  private int[] jsonSince = {};

  private int step;
  private int lastHandOver;

  /** The register that has just got JSON, as the result of a branch does. */
  private int result = NONE;

  void moveTo(int address) {
    step++;
    for (int register : arriving.removeAll(address)) {
      write(register, true);
    }
  }

  boolean holdsJson(int register) {
    return json.get(register);
  }

  /** The parameters of a trigger that has no old row may start before register 0. */
  BitSet range(int first, int count) {
    BitSet range = new BitSet();
    for (int at = json.nextSetBit(Math.max(0, first));
        at >= 0 && at < first + count;
        at = json.nextSetBit(at + 1)) {
      range.set(at - first);
    }
    return range;
  }

  int writtenAt(int register) {
    return register < writtenAt.length ? writtenAt[register] : 0;
  }

  void write(int register, boolean isJson) {
    writtenAt = Ints.ensureCapacity(writtenAt, register + 1, register);
    jsonSince = Ints.ensureCapacity(jsonSince, register + 1, register);
    writtenAt[register] = step;
    if (!json.get(register)) {
      jsonSince[register] = step;
    }
    if (isJson || jsonSince[register] > lastHandOver) {
      json.set(register, isJson);
    }
    result = isJson ? register : NONE;
  }

  /** A branch ends, and takes its result along. */
  void jump(int address) {
    if (result != NONE) {
      arriving.put(address, result);
    }
  }

  void jumpWith(int register, int address) {
    if (json.get(register)) {
      arriving.put(address, register);
    }
  }

  /** Code elsewhere in the program may now read any register, so no later write clears these. */
  void handOver() {
    lastHandOver = step;
  }
}
