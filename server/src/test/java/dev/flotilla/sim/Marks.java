package dev.flotilla.sim;

import dev.flotilla.storage.log.SecondMark;
import dev.flotilla.storage.log.SyncMark;
import dev.flotilla.storage.log.SyncPoint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A machine's mark in shared memory, and the file of its real {@link SecondMark}. A process saves
 * that as it starts, and again just before it ends.
 */
public final class Marks implements SyncMark {
  private final Runnable beforeWrite;
  private final List<SyncPoint> history = new ArrayList<>();
  private SyncPoint point = SyncPoint.NONE;
  private byte[] file = {};
  private SecondMark second = new SecondMark(new SecondFile());

  /** Release 0.5.0 keeps no second mark. Change it only while the node is down. */
  public boolean hasSecond = true;

  private final class SecondFile implements SecondMark.File {
    @Override
    public byte[] read() {
      return file;
    }

    @Override
    public void overwriteStart(byte[] start) {
      file = Arrays.copyOf(file, Math.max(file.length, start.length));
      System.arraycopy(start, 0, file, 0, start.length);
    }

    @Override
    public void write(byte[] content) {
      file = content;
    }
  }

  Marks(Runnable beforeWrite) {
    this.beforeWrite = beforeWrite;
  }

  @Override
  public SyncPoint read() {
    return point;
  }

  @Override
  public void write(SyncPoint next) {
    beforeWrite.run();
    point = next;
  }

  @Override
  public List<SyncPoint> history() {
    return history;
  }

  @Override
  public void addToHistory(List<SyncPoint> points) {
    history.addAll(points);
  }

  /** As a running node does twice a second. */
  public void saveSecond() {
    if (hasSecond) {
      second.save(this);
    }
  }

  /** As when its folder is cleaned. */
  public void deleteSecond() {
    file = new byte[0];
  }

  /** As on a new machine. */
  public void loseBoth() {
    loseFirst();
    deleteSecond();
  }

  void loseFirst() {
    point = SyncPoint.NONE;
    history.clear();
  }

  /** The result puts both back, as they are now. */
  public Runnable copy() {
    if (!point.equals(SyncPoint.NONE)) {
      saveSecond();
    }
    SyncPoint pointNow = point;
    List<SyncPoint> historyNow = List.copyOf(history);
    byte[] fileNow = file;
    return () -> {
      loseFirst();
      point = pointNow;
      history.addAll(historyNow);
      file = fileNow;
    };
  }

  void beforeOpening() {
    second = new SecondMark(new SecondFile());
    if (hasSecond) {
      second.passOnTo(this);
    }
  }
}
