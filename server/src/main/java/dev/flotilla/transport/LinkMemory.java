package dev.flotilla.transport;

import dev.flotilla.limits.FairPool;
import dev.flotilla.limits.FairShare;
import dev.flotilla.limits.HeapPool;

/**
 * The heap of the large messages on all of a node's connections. It has several to each peer, so a
 * bound for each would bound little.
 *
 * @param arriving accounts' messages that have come in part
 * @param answers those that wait to be sent
 * @param calls likewise. They are only counted here, since their edge has let each one in.
 */
record LinkMemory(FairPool arriving, FairPool answers, FairPool calls) {
  /** The room for messages that have come in part, in messages of the largest size. */
  private static final int ARRIVING_MESSAGES = 4;

  static LinkMemory in(HeapPool heap, int maxMessageBytes) {
    long waitingBytes = Math.max(Answers.MAX_BACKLOG_BYTES, FairPool.sizeFor(maxMessageBytes));
    return new LinkMemory(
        heap.newChild((long) ARRIVING_MESSAGES * maxMessageBytes, FairShare.TWO_THIRDS),
        heap.newChild(waitingBytes, FairShare.TWO_THIRDS),
        heap.newChild(waitingBytes, FairShare.TWO_THIRDS));
  }
}
