package dev.flotilla.sqlite.function;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Longs;
import dev.flotilla.sqlite.ScalarFunction;
import dev.flotilla.sqlite.Statement;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;

/** Makes and converts the UUIDs of RFC 9562. */
final class Uuids {
  private static final int BYTES = 16;

  /** Version 7 starts with 48 bits of time, which its version and 12 random bits follow. */
  private static final int TIME_SHIFT = 16;

  private static final Pattern TEXT = Pattern.compile("\\{?(-?\\p{XDigit}{2}){16}}?");

  private Uuids() {}

  static void addTo(FunctionList list) {
    list.add(
        "uuid4 gen_random_uuid",
        name ->
            ScalarFunction.generator(
                name, (_, result) -> result.setText(UUID.randomUUID().toString())));
    list.add(
        "uuid7",
        name ->
            ScalarFunction.generator(name, (_, result) -> result.setText(version7().toString())));
    list.scalar("uuid_str", 1, given -> parse(given).map(UUID::toString).orElse(null));
    list.scalar("uuid_blob", 1, given -> parse(given).map(Uuids::bytes).orElse(null));
    list.scalar(
        "uuid7_timestamp_ms",
        1,
        given ->
            parse(given)
                .filter(uuid -> uuid.version() == 7)
                .map(uuid -> uuid.getMostSignificantBits() >>> TIME_SHIFT)
                .orElse(null));
  }

  private static UUID version7() {
    UUID random = UUID.randomUUID();
    return new UUID(
        System.currentTimeMillis() << TIME_SHIFT
            | 0x7000
            | (random.getMostSignificantBits() & 0xfff),
        random.getLeastSignificantBits());
  }

  private static Optional<UUID> parse(Operands given) {
    if (given.arguments().type(0) == Statement.Type.BLOB) {
      return given.size(0) == BYTES ? Optional.of(fromBytes(given.bytes(0))) : Optional.empty();
    }
    return Optional.of(given.text(0))
        .filter(TEXT.asMatchPredicate())
        .map(CharMatcher.anyOf("{-}")::removeFrom)
        .map(digits -> fromBytes(HexFormat.of().parseHex(digits)));
  }

  private static UUID fromBytes(byte[] bytes) {
    return new UUID(Longs.fromByteArray(bytes), ByteBuffer.wrap(bytes).getLong(Long.BYTES));
  }

  private static byte[] bytes(UUID uuid) {
    return ByteBuffer.allocate(BYTES)
        .putLong(uuid.getMostSignificantBits())
        .putLong(uuid.getLeastSignificantBits())
        .array();
  }
}
