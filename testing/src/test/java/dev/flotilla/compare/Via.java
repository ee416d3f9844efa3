package dev.flotilla.compare;

/** How a query reaches Flotilla. Its peers have only the first way. */
enum Via {
  /** One statement in one request. */
  HTTP,
  /** One statement on a stream of its own, on its database's socket. */
  WEBSOCKET,
  /** A transaction in one request, which reads the row before the statement. */
  BATCH,
  /** The same transaction in three requests. */
  INTERACTIVE
}
