package dev.flotilla.protocol;

import com.google.protobuf.Empty;
import dev.flotilla.transport.Method;
import dev.flotilla.transport.Method.Lane;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.move.Depart;
import dev.flotilla.wire.move.Departure;
import dev.flotilla.wire.move.EndMove;
import dev.flotilla.wire.move.MoveDatabase;
import dev.flotilla.wire.move.Pull;
import dev.flotilla.wire.move.Pulled;

/** The calls that move a database between shards. Each can be repeated. */
public final class MoveCalls {
  /** To the sequencer. Answered once the target has the order, with {@code moving_to} set. */
  public static final OrderMethod<MoveDatabase, Database> START =
      new OrderMethod<>(130, "move.start", MoveDatabase.parser(), Database.parser());

  /** To the sequencer, for the catalog's record of the database. The shard is ignored. */
  public static final OrderMethod<MoveDatabase, Database> WATCH =
      new OrderMethod<>(131, "move.watch", MoveDatabase.parser(), Database.parser());

  /** From the target to the sequencer. */
  public static final Method<EndMove, Empty> END =
      new Method<>(132, "move.end", Lane.REQUEST, EndMove.parser(), Empty.parser());

  /**
   * From the target to the source, which cuts over once little is left. {@code CONFLICT} if the
   * move has been barred.
   */
  public static final Method<Pull, Pulled> PULL =
      new Method<>(360, "move.pull", Lane.BULK, Pull.parser(), Pulled.parser());

  /** From the sequencer to the source. The answer is {@code FROZEN} if it came too late. */
  public static final Method<Depart, Departure> BAR =
      new Method<>(361, "move.bar", Lane.REQUEST, Depart.parser(), Departure.parser());

  private MoveCalls() {}
}
