package dev.flotilla.edge.query;

import dev.flotilla.edge.http.Service.Client;
import org.jspecify.annotations.Nullable;

/**
 * All that the node's loop may know of an attempt when a host asks about it. A client loop may have
 * the attempt's {@link Delivery}, and may end that and use it again at any moment. This is never
 * used again, and is for any thread.
 */
final class SentAttempt {
  final Client client;
  final Access access;

  /** False while its edge asks what became of it, and no longer waits for its answer. */
  final boolean isOpen;

  /** Set only if this node's host has it, so that it is the node's loop which ends it. */
  final @Nullable Delivery atOwnHost;

  /** Whether it has kept a worker for long. */
  volatile boolean isHeavy;

  SentAttempt(Client client, Access access, boolean isOpen, @Nullable Delivery atOwnHost) {
    this.client = client;
    this.access = access;
    this.isOpen = isOpen;
    this.atOwnHost = atOwnHost;
  }
}
