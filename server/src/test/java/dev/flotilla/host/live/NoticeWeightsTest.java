package dev.flotilla.host.live;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.flotilla.change.NoticeLog;
import dev.flotilla.fleet.Limits;
import dev.flotilla.limits.HeapPool;
import dev.flotilla.runtime.Heap;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.change.CommitNotice;
import dev.flotilla.wire.change.ContentId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the notices of many databases keep of the heap, and what bounds it. */
class NoticeWeightsTest {
  private static final long MIB = 1 << 20;

  private final HeapPool heap = Limits.DEFAULT.newHeapPool();
  private final List<NoticeLog> logs = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"8000, 0, 1", "8000, 1, 1", "100, 256, 1", "100, 1, 2000"})
  void theyKeepLittleMoreThanTheyClaim(int commits, int tables, int nameLength)
      throws InvalidProtocolBufferException {
    long before = Heap.liveBytes();
    for (int i = 0; i < 20; i++) {
      var _ = fill(1, commits, tables, nameLength);
    }

    assertThat(Heap.liveBytes() - before).isLessThan(heap.total() * 3 / 2 + MIB);
    logs.forEach(NoticeLog::clear);
    assertThat(heap.total()).isZero();
  }

  @Test
  void anAccountPastItsShareLosesItsOldestAndAnotherLosesNone()
      throws InvalidProtocolBufferException {
    for (int i = 0; i < 80; i++) {
      var _ = fill(1, 8_000, 1, 1);
    }

    assertThat(heap.total()).isBetween(80 * MIB, 104 * MIB);
    assertThat(logs.getLast().after(content(0))).isNull();
    assertThat(logs.getLast().after(content(7_995))).hasSize(5);
    assertThat(fill(2, 8_000, 1, 1).after(content(0))).hasSize(8_000);
  }

  /** The notices are parsed, as an edge's are, and so share nothing. */
  private NoticeLog fill(long account, int commits, int tables, int nameLength)
      throws InvalidProtocolBufferException {
    Database.Builder database = Database.newBuilder().setAccount(account);
    database.getRouteBuilder().setId("id-" + logs.size());
    NoticeLog log = new NoticeLog(heap, database.build(), content(0));
    logs.add(log);
    CommitNotice.Builder notice = CommitNotice.newBuilder();
    for (int table = 0; table < tables; table++) {
      notice.addTablesBuilder().setTable("t".repeat(nameLength));
    }
    for (int version = 1; version <= commits; version++) {
      log.add(CommitNotice.parseFrom(notice.setContent(content(version)).build().toByteArray()), 0);
    }
    return log;
  }

  private static ContentId content(long version) {
    return ContentId.newBuilder().setVersion(version).build();
  }
}
