package dev.flotilla.usage;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Longs;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.search.Fullest;
import dev.flotilla.wire.usage.Balance;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.Stream;

/** Ranks accounts by how much of their storage limits they have used. */
public final class FullestAccounts {
  private FullestAccounts() {}

  /** The fullest of {@code shares}, in order. */
  public static Fullest of(Stream<Fullest.Share> shares, int limit) {
    Comparator<Fullest.Share> byUse = Comparator.comparingDouble(Fullest.Share::getUsed);
    return Fullest.newBuilder()
        .addAllShares(shares.collect(Comparators.greatest(limit, byUse)))
        .build();
  }

  /** Reads every balance, each keyed by {@code prefix} and its account, so call it off the loop. */
  public static Fullest scan(View store, byte[] prefix, int limit) {
    try (View.Scan balances = store.scanPrefix(Space.STATE, prefix)) {
      return of(
          Stream.iterate(balances, View.Scan::next, same -> same)
              .mapMulti((row, shares) -> {
                Balance balance = Records.parse(Balance.parser(), row.value());
                if (balance.hasStorageLimitBytes()) {
                  byte[] key = row.key();
                  shares.accept(share(Arrays.copyOfRange(key, prefix.length, key.length), balance));
                }
              }),
          limit);
    }
  }

  private static Fullest.Share share(byte[] account, Balance balance) {
    double limitBytes = Math.max(1, balance.getStorageLimitBytes());
    return Fullest.Share.newBuilder()
        .setAccount(Longs.fromByteArray(account))
        .setUsed(balance.getUsage().getStorageBytes() / limitBytes)
        .build();
  }
}
