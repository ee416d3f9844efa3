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
import dev.flotilla.wire.control.DeleteDatabase;
import dev.flotilla.wire.control.DeleteGroup;
import dev.flotilla.wire.control.Drift;
import dev.flotilla.wire.control.RotateGroup;
import dev.flotilla.wire.control.UpdateAccount;

/**
 * What the active sequencer serves. A standby fails with {@code NOT_LEADER}. A change is answered
 * once it is published and its shard has committed it, and so are the {@code CONFLICT} and {@code
 * NOT_FOUND} that depend on one.
 */
public final class ControlCalls {
  public static final Method<CreateAccount, Account> CREATE_ACCOUNT =
      new Method<>(
          100, "control.create_account", Lane.REQUEST, CreateAccount.parser(), Account.parser());

  public static final Method<UpdateAccount, Account> UPDATE_ACCOUNT =
      new Method<>(
          101, "control.update_account", Lane.REQUEST, UpdateAccount.parser(), Account.parser());

  public static final Method<CreateDatabase, Database> CREATE_DATABASE =
      new Method<>(
          102, "control.create_database", Lane.REQUEST, CreateDatabase.parser(), Database.parser());

  public static final Method<DeleteDatabase, Database> DELETE_DATABASE =
      new Method<>(
          103, "control.delete_database", Lane.REQUEST, DeleteDatabase.parser(), Database.parser());

  /** The sequencer chooses the id. */
  public static final Method<Group, Group> CREATE_GROUP =
      new Method<>(104, "control.create_group", Lane.REQUEST, Group.parser(), Group.parser());

  /** Refused while the group has databases. */
  public static final Method<DeleteGroup, Group> DELETE_GROUP =
      new Method<>(105, "control.delete_group", Lane.REQUEST, DeleteGroup.parser(), Group.parser());

  public static final Method<ChangeDatabase, Database> CHANGE_DATABASE =
      new Method<>(
          120, "control.change_database", Lane.REQUEST, ChangeDatabase.parser(), Database.parser());

  /** Raises the group's token generation by one. */
  public static final Method<RotateGroup, Group> ROTATE_GROUP =
      new Method<>(121, "control.rotate_group", Lane.REQUEST, RotateGroup.parser(), Group.parser());

  public static final Method<ApiTokenName, Account> CREATE_API_TOKEN =
      new Method<>(
          180, "control.create_api_token", Lane.REQUEST, ApiTokenName.parser(), Account.parser());

  public static final Method<ApiTokenName, Account> REVOKE_API_TOKEN =
      new Method<>(
          181, "control.revoke_api_token", Lane.REQUEST, ApiTokenName.parser(), Account.parser());

  /** Asks for repairs. The sequencer makes those that its own map bears out, at a limited rate. */
  public static final Method<Drift, Empty> REPAIR =
      new Method<>(106, "control.repair", Lane.REQUEST, Drift.parser(), Empty.parser());

  private ControlCalls() {}
}
