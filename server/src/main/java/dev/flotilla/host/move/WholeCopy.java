package dev.flotilla.host.move;

import dev.flotilla.host.state.ShardState;
import dev.flotilla.storage.View;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.move.Departure;
import dev.flotilla.wire.move.Departure.Stage;
import dev.flotilla.wire.move.Parcel;
import dev.flotilla.wire.move.Progress;
import java.util.function.Function;
import java.util.stream.Stream;

/** The parcels that a move would make of a database that no longer changes. */
public final class WholeCopy {
  private WholeCopy() {}

  /** The parcels are packed as they are taken, and the last one has the handover. */
  public static Stream<Parcel> of(View store, ShardState state, ObjectRecord record) {
    ObjectRecord frozen =
        record.toBuilder().setDeparture(Departure.newBuilder().setStage(Stage.FROZEN)).build();
    Backlog backlog = new Backlog(1, record.getVolume());
    Function<Progress, Parcel> pack =
        from -> new Packer(store, state, frozen, from, backlog).pack();
    Progress.Builder round = Progress.newBuilder().setThrough(record.getVolume().getHead());
    return Stream.iterate(
        pack.apply(round.setPart(Progress.Part.PAGES).build()),
        Parcel::hasNext,
        last -> last.hasHandover() ? Parcel.getDefaultInstance() : pack.apply(last.getNext()));
  }
}
