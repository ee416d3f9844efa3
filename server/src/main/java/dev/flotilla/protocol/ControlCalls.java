package dev.flotilla.protocol;

import com.google.protobuf.Empty;
import dev.flotilla.transport.Method;
import dev.flotilla.transport.Method.Lane;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Group;
import dev.flotilla.wire.control.ApiTokenName;
import dev.flotilla.wire.control.ChangeDatabase;
import dev.flotilla.wire.control.CreateAccount;
import dev.flotilla.wire.control.CreateDatabase;
import dev.flotilla.wire.control.CreateGroup;
import dev.flotilla.wire.control.DeleteAccount;
import dev.flotilla.wire.control.DeleteDatabase;
import dev.flotilla.wire.control.DeleteGroup;
import dev.flotilla.wire.control.DeletedDatabase;
import dev.flotilla.wire.control.Drift;
import dev.flotilla.wire.control.RotateGroup;
import dev.flotilla.wire.control.UpdateAccount;

/**
 * What the active sequencer serves. A standby fails with {@code NOT_LEADER}. A change is answered
 * once it is published and its shard has committed it, and so are the {@code CONFLICT} and {@code
 * NOT_FOUND} that depend on one.
 */
public final class ControlCalls {
  public static final OrderMethod<CreateAccount, Account> CREATE_ACCOUNT =
      new OrderMethod<>(100, "control.create_account", CreateAccount.parser(), Account.parser());

  public static final OrderMethod<UpdateAccount, Account> UPDATE_ACCOUNT =
      new OrderMethod<>(101, "control.update_account", UpdateAccount.parser(), Account.parser());

  public static final OrderMethod<CreateDatabase, Database> CREATE_DATABASE =
      new OrderMethod<>(102, "control.create_database", CreateDatabase.parser(), Database.parser());

  public static final OrderMethod<DeleteDatabase, DeletedDatabase> DELETE_DATABASE =
      new OrderMethod<>(
          103, "control.delete_database", DeleteDatabase.parser(), DeletedDatabase.parser());

  /** Answered once the deletion has begun. */
  public static final OrderMethod<DeleteAccount, Account> DELETE_ACCOUNT =
      new OrderMethod<>(110, "control.delete_account", DeleteAccount.parser(), Account.parser());

  /** The sequencer chooses the id. */
  public static final OrderMethod<CreateGroup, Group> CREATE_GROUP =
      new OrderMethod<>(104, "control.create_group", CreateGroup.parser(), Group.parser());

  /** Refused while the group has databases. */
  public static final OrderMethod<DeleteGroup, Group> DELETE_GROUP =
      new OrderMethod<>(105, "control.delete_group", DeleteGroup.parser(), Group.parser());

  public static final OrderMethod<ChangeDatabase, Database> CHANGE_DATABASE =
      new OrderMethod<>(120, "control.change_database", ChangeDatabase.parser(), Database.parser());

  /** Raises the group's token generation by one. */
  public static final OrderMethod<RotateGroup, Group> ROTATE_GROUP =
      new OrderMethod<>(121, "control.rotate_group", RotateGroup.parser(), Group.parser());

  public static final OrderMethod<ApiTokenName, Account> CREATE_API_TOKEN =
      new OrderMethod<>(180, "control.create_api_token", ApiTokenName.parser(), Account.parser());

  public static final OrderMethod<ApiTokenName, Account> REVOKE_API_TOKEN =
      new OrderMethod<>(181, "control.revoke_api_token", ApiTokenName.parser(), Account.parser());

  /** Asks for repairs. The sequencer makes those that its own map bears out, at a limited rate. */
  public static final Method<Drift, Empty> REPAIR =
      new Method<>(106, "control.repair", Lane.REQUEST, Drift.parser(), Empty.parser());

  private ControlCalls() {}
}
