package dev.flotilla.pages;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * A commit, or a part of a large one, as the log holds it. It is flat, so that a replica reads it
 * in place. {@link CommitWriter} makes one. Numbers are little-endian.
 *
 * <pre>
 *  0  u8   0, which no protobuf command starts with
 *  1  u8   flags
 *  2  u16  pages
 *  4  u32  part
 *  8  i64  layer
 * 16  i64  family: the layer at the root of its ancestry
 * 24  u64  version
 * 32  u64  time, in milliseconds
 * 40  u64  the leader's clock if that is well behind the time, or 0
 * 48  i64  rows written, or -1 for upkeep
 * 56  u32  the file's pages
 * 60  u32  those of them in use
 * 64  u32  where the receipt starts
 * 68  for each page: u32 number, u16 length and FIRST, its record (PageCodec)
 *     the receipt, if any, which is the caller's; or in a restore or a migration, an i64 for each job
 *     in a migration from level 5 on, an i64 for the job's incarnation
 * </pre>
 */
public final class CommitEntry {
  static final int FLAGS = 1;
  static final int PAGES = 2;
  static final int PART = 4;
  static final int LAYER = 8;
  static final int FAMILY = 16;
  static final int VERSION = 24;
  static final int TIME = 32;
  static final int CLOCK = 40;
  static final int ROWS = 48;
  static final int PAGE_COUNT = 56;
  static final int PAGES_IN_USE = 60;
  static final int RECEIPT = 64;
  static final int HEADER_BYTES = 68;
  static final int PAGE_HEADER_BYTES = Integer.BYTES + Short.BYTES;

  /** More parts follow. The head moves only with the last. */
  static final int MORE = 1;

  /** Format 1 logged it. See {@link Volumes#commit}. */
  static final int FORMAT_1 = 2;

  /** The receipt has an idempotency key, so replicas store it. */
  private static final int KEYED = 4;

  /** The commit replaces the whole content, and ends with the jobs that the new one has had. */
  private static final int RESTORE = 8;

  /** A job has made it, and it ends with that job. */
  private static final int MIGRATION = 16;

  /** The database could not grow. See {@link DeleteCeiling}. Below level 6, replicas ignore it. */
  static final int RESTRICTED = 32;

  /** In a page's length: the layer may have no earlier record of this page. */
  static final int FIRST = 1 << 15;

  private final ByteString command;
  private final ByteBuffer bytes;

  public CommitEntry(ByteString command) {
    this.command = command;
    this.bytes = command.asReadOnlyByteBuffer().slice().order(LITTLE_ENDIAN);
  }

  public static boolean isOne(ByteString command) {
    return command.byteAt(0) == 0;
  }

  /** What to propose. */
  public ByteString command() {
    return command;
  }

  /** What to propose for a last part that has a receipt. */
  public ByteString commandWith(byte[] receipt, boolean keyed) {
    byte[] whole = new byte[size() + receipt.length];
    bytes.get(0, whole, 0, size());
    System.arraycopy(receipt, 0, whole, size(), receipt.length);
    whole[FLAGS] |= (byte) (keyed ? KEYED : 0);
    return unsafeWrap(whole);
  }

  /** This last part, as that of a restore whose content has had these jobs. */
  public CommitEntry asRestoreOf(List<Long> jobs) {
    return withJobs(RESTORE, jobs);
  }

  /** This last part, as that of a job's commit. Below level 5, {@code incarnation} must be 0. */
  public CommitEntry asMigration(long job, long incarnation) {
    return withJobs(MIGRATION, incarnation == 0 ? List.of(job) : List.of(job, incarnation));
  }

  private CommitEntry withJobs(int flag, List<Long> jobs) {
    ByteBuffer whole = ByteBuffer.allocate(size() + jobs.size() * Long.BYTES).order(LITTLE_ENDIAN);
    whole.put(bytes.slice(0, size())).put(FLAGS, (byte) (bytes.get(FLAGS) | flag));
    jobs.forEach(whole::putLong);
    return new CommitEntry(unsafeWrap(whole.array()));
  }

  public boolean isRestore() {
    return has(RESTORE);
  }

  public boolean isMigration() {
    return has(MIGRATION);
  }

  /** The jobs that a restore or a migration records with this commit. */
  public List<Long> jobs() {
    return isMigration() ? trailer().subList(0, 1) : trailer();
  }

  /** Which incarnation of its job a migration is of, or 0. */
  public long incarnation() {
    return trailer().stream().skip(1).findFirst().orElse(0L);
  }

  private List<Long> trailer() {
    return IntStream.iterate(size(), at -> at < command.size(), at -> at + Long.BYTES)
        .mapToObj(bytes::getLong)
        .toList();
  }

  /** What to propose for another time. The commit may be from {@code earliestMillis} on. */
  public ByteString commandAt(long timeMillis, long earliestMillis) {
    ByteBuffer whole = ByteBuffer.wrap(command.toByteArray()).order(LITTLE_ENDIAN);
    whole.putLong(TIME, timeMillis).putLong(CLOCK, clockOf(timeMillis, earliestMillis));
    return unsafeWrap(whole.array());
  }

  /** See {@link #clockMillis}. */
  static long clockOf(long timeMillis, long earliestMillis) {
    return VolumeState.isBehind(earliestMillis, timeMillis) ? earliestMillis : 0;
  }

  /** Without the receipt. */
  public int size() {
    return bytes.getInt(RECEIPT);
  }

  public ByteString receipt() {
    return has(RESTORE | MIGRATION) ? ByteString.EMPTY : command.substring(size());
  }

  public boolean isKeyed() {
    return has(KEYED);
  }

  boolean isRestricted() {
    return has(RESTRICTED);
  }

  public boolean isOfFormat1() {
    return has(FORMAT_1);
  }

  public boolean hasMore() {
    return has(MORE);
  }

  public long layer() {
    return bytes.getLong(LAYER);
  }

  public long version() {
    return bytes.getLong(VERSION);
  }

  public long rowsWritten() {
    return Math.max(0, bytes.getLong(ROWS));
  }

  /** Whether the tenant made it, and so whether it counts in usage. */
  public boolean isTenants() {
    return bytes.getLong(ROWS) >= 0;
  }

  /** How many pages this part changes. */
  public int pages() {
    return bytes.getChar(PAGES);
  }

  public void forEachPage(IntConsumer action) {
    for (int at = HEADER_BYTES; at < size(); at = after(at)) {
      action.accept(pageAt(at));
    }
  }

  private boolean has(int flag) {
    return (bytes.get(FLAGS) & flag) != 0;
  }

  public int part() {
    return bytes.getInt(PART);
  }

  long family() {
    return bytes.getLong(FAMILY);
  }

  public long timeMillis() {
    return bytes.getLong(TIME);
  }

  /** The earliest that the commit may be from, if that is well before its time. Else 0. */
  public long clockMillis() {
    return bytes.getLong(CLOCK);
  }

  int pageCount() {
    return bytes.getInt(PAGE_COUNT);
  }

  int pagesInUse() {
    return bytes.getInt(PAGES_IN_USE);
  }

  // A page's change is named by its offset.

  int pageAt(int at) {
    return bytes.getInt(at);
  }

  boolean isFirstAt(int at) {
    return (bytes.getChar(at + Integer.BYTES) & FIRST) != 0;
  }

  byte[] recordAt(int at) {
    byte[] record = new byte[lengthAt(at)];
    bytes.get(at + PAGE_HEADER_BYTES, record);
    return record;
  }

  int after(int at) {
    return at + PAGE_HEADER_BYTES + lengthAt(at);
  }

  private int lengthAt(int at) {
    return bytes.getChar(at + Integer.BYTES) & ~FIRST;
  }
}
