// The next release, as edits of this one's source. It differs in three ways that this release cannot
// bear, and each waits for the level. UPGRADE_EAGER=entry, record or sqlite takes one gate away, which
// must make the test fail.

export interface Edit {
  /** Below the server's package dev.flotilla. */
  file: string;
  find: string | RegExp;
  put: string;
}

export const NEXT_NAME = "next";

/** What a replica logs when it applies the new kind of entry. */
export const NEW_ENTRY_APPLIED = "Applied an entry of the next level";

export const isEager = (change: string) => process.env.UPGRADE_EAGER === change;

export function editsFor(level: number): Edit[] {
  const gate = (change: string) => (isEager(change) ? 0 : level);
  return [
    { file: "runtime/Release", find: /NEWEST_LEVEL = \d+/, put: `NEWEST_LEVEL = ${level}` },
    { file: "runtime/Release", find: /OLDEST_LEVEL = \d+/, put: `OLDEST_LEVEL = ${level - 1}` },
    {
      file: "runtime/Release",
      find: "Release.class.getPackage().getImplementationVersion()",
      put: `"${NEXT_NAME}"`,
    },

    // Each second, a leader logs a new kind of command. This release stops when it meets one.
    {
      file: "host/Host",
      find: "outcomes.tick(data.leadership().leader);",
      put: `$& if (shard.cursor() > 0 && shard.level() >= ${gate("entry")}) {
        data.leadership().leader.propose(dev.flotilla.wire.host.DataCommand.newBuilder().setUnknownFields(
            com.google.protobuf.UnknownFieldSet.newBuilder().mergeVarintField(900, 1).build()));
      }`,
    },
    {
      file: "host/state/ShardState",
      find: "public void apply(long index, DataCommand command, Batch batch) {",
      put: `$& if (command.getUnknownFields().hasField(900)) {
        org.slf4j.LoggerFactory.getLogger(ShardState.class).info("${NEW_ENTRY_APPLIED}");
        return;
      }`,
    },

    // A shard's cursor is stored in four bytes. This release cannot open such a shard.
    {
      file: "shard/Shard",
      find: "Longs.fromByteArray(stored)",
      put: "stored.length == 4 ? java.nio.ByteBuffer.wrap(stored).getInt() : $&",
    },
    {
      file: "shard/Shard",
      find: "public void checkpoint(Batch batch) {",
      put: `$& if (cursor > 0 && level() >= ${gate("record")}) {
        byte[] shorter = java.nio.ByteBuffer.allocate(4).putInt((int) cursor).array();
        batch.put(Space.STATE, key(replica.shard(), CURSOR).bytes(),
            cursor == (int) cursor ? shorter : Longs.toByteArray(cursor));
        return;
      }`,
    },
  ];
}
