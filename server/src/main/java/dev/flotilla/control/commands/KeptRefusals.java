package dev.flotilla.control.commands;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import dev.flotilla.catalog.CatalogMap;
import dev.flotilla.catalog.StoredRefusals;
import dev.flotilla.control.sequencer.AdmittedCall;
import dev.flotilla.control.sequencer.Sequencer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.wire.catalog.Entry;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a refusal under its call's idempotency key, as a change is kept. Otherwise a repeat, or a
 * first try that was held up, would be judged anew, perhaps against a later database of the name.
 */
record KeptRefusals(CatalogMap map, Sequencer sequencer) {
  /**
   * As {@link AdmittedCall#refuse}. The entry follows its basis's settling, so a repeat need wait
   * for the entry alone. {@code again} decides anew if another try has used the key by then.
   */
  void refuse(
      AdmittedCall<?> request,
      ByteString key,
      @Nullable Entry basis,
      Failure verdict,
      Runnable again) {
    if (key.isEmpty() || !StoredRefusals.isFinal(verdict)) {
      request.refuse(basis, verdict);
      return;
    }
    Entry before = map.request(key);
    request.decideAfter(
        basis == null ? completedFuture(null) : sequencer.settling(basis),
        () -> {
          if (Objects.equals(before, map.request(key))) {
            repeat(
                request,
                request.append(
                    Entry.newBuilder()
                        .setRefusal(StoredRefusals.of(verdict))
                        .setRequestKey(key)
                        .setRetained(true)));
          } else {
            again.run();
          }
        });
  }

  void repeat(AdmittedCall<?> request, Entry kept) {
    request.onceSettled(
        kept,
        () -> request.answer().completeExceptionally(StoredRefusals.failure(kept.getRefusal())));
  }
}
