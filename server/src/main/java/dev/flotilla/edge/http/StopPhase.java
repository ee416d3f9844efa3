package dev.flotilla.edge.http;

/** How far a clean stop has come. The server exits as soon as it owes no client anything. */
public enum StopPhase {
  /** A connection closes with its next answer, which crosses no request. */
  NOTICE,

  /** Idle clients are no longer waited for, but work that has begun still goes on. */
  LAST_CALL,

  /** Nothing more is begun, so that whatever runs has ended before the exit. */
  CUT_OFF
}
