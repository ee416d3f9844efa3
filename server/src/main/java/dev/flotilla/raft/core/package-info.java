/**
 * The protocol, as a pure state machine with one class for each role. It takes messages and time,
 * and yields writes, sends and a commit index.
 *
 * <p>These invariants are checked in production, where the state changes. A node that would break
 * one stops before it has stored or sent anything that rests on it.
 *
 * <ol>
 *   <li>A replica's term never goes back, and it votes once in each ({@code HardState}).
 *   <li>A replica leads only in a term in which it voted for itself, and of which it has no entry
 *       yet ({@code Leader.takeOffice}).
 *   <li>The terms along a log never fall ({@code Log.append}).
 *   <li>Only an entry in the log is committed, and only a committed entry is applied ({@code
 *       Log.commitTo}, {@code Log.markApplied}).
 *   <li>No leader makes a follower delete a committed entry ({@code Log.deleteFrom}).
 * </ol>
 *
 * <p>Two more are about several replicas, and disks that go back can break them with no bug. So the
 * shard {@link dev.flotilla.raft.core.Halted halts}, and the node serves its other shards.
 *
 * <ol start="6">
 *   <li>A term has one leader. Each draws a random id for its term, and followers compare it.
 *   <li>A leader has every entry that was committed since the last override. The control nodes
 *       witness that.
 * </ol>
 */
package dev.flotilla.raft.core;
