package dev.flotilla.backup.restore;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.flotilla.host.move.WholeCopy;
import dev.flotilla.host.state.Receipts;
import dev.flotilla.host.state.ShardState;
import dev.flotilla.host.state.StoredRecords;
import dev.flotilla.pages.ClockDoubts;
import dev.flotilla.pages.DateAnchors;
import dev.flotilla.pages.LayerCopy;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.host.SummaryOrBuilder;
import dev.flotilla.wire.move.Parcel;
import dev.flotilla.wire.move.Unpack;
import dev.flotilla.wire.pages.DateAnchor;
import dev.flotilla.wire.pages.Volume;
import dev.flotilla.wire.shard.Command;
import java.util.List;
import java.util.stream.Stream;

/** Takes a shard that is being restored through a move that its backup lacks. */
record RepeatedMove(View store, int shard, EarlierStays.Copy copy) {
  /**
   * Removes what the backup has of the first attempt, which may have later commits than the copy.
   */
  Batch cleanSlate() {
    Batch batch = new Batch();
    cleanSlate(store, shard, layer(), batch);
    return batch;
  }

  static void cleanSlate(View store, int shard, long layer, Batch batch) {
    Iterables.concat(
            LayerCopy.prefixes(shard, layer), Receipts.prefixesIn(store, shard).apply(layer))
        .forEach(prefix -> batch.deleteRange(Space.STATE, prefix, Key.after(prefix)));
  }

  Stream<ByteString> commands() {
    boolean hasStarted = new StoredRecords(store, shard).get(layer()).isPresent();
    return Stream.concat(
            hasStarted
                ? Stream.empty()
                : Stream.of(DataCommand.newBuilder().setExpect(copy.moving())),
            WholeCopy.of(copy.store(), copy.state(), withOwnDateAnchors()).map(this::unpack))
        .map(step ->
            Command.newBuilder().setOwn(step.build().toByteString()).build().toByteString());
  }

  private DataCommand.Builder unpack(Parcel parcel) {
    return DataCommand.newBuilder()
        .setUnpack(Unpack.newBuilder().setLayer(layer()).setParcel(parcel));
  }

  /** Each shard's steady clock stands at its last anchor. */
  private ObjectRecord withOwnDateAnchors() {
    ShardState own = new ShardState(store, shard, () -> 1, new ShardState.Listener() {});
    SummaryOrBuilder source = copy.state().summary();
    Volume sent =
        DateAnchors.at(steadyMillis(source), source.getDateAnchorsList())
            .sendWith(
                new ClockDoubts(source.getClockDoubtsList()).sendWith(copy.record().getVolume()));
    return copy.record().toBuilder()
        .setVolume(DateAnchors.receive(sent, steadyMillis(own.summary())))
        .build();
  }

  private static long steadyMillis(SummaryOrBuilder summary) {
    List<DateAnchor> anchors = summary.getDateAnchorsList();
    return anchors.isEmpty() ? 0 : anchors.getLast().getSteadyMillis();
  }

  private long layer() {
    return copy.moving().getMovingTo().getSequence();
  }
}
