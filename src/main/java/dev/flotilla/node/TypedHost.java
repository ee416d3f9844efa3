package dev.flotilla.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.host.Host;
import dev.flotilla.hrana.ValidText;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.shard.QueryCodec;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.shard.Answer;
import dev.flotilla.wire.shard.Query;

/** Gives encoded queries to a host that takes messages. */
record TypedHost(Host host) implements QueryCall.Handler {
  @Override
  public void handle(QueryCall call) {
    Buffer bytes = new Buffer();
    QueryCodec.write(call, bytes);
    Query query = Records.parse(Query.parser(), bytes.toByteString());
    completedFuture(query.toBuilder().setEdgeNode(call.edgeNode).build())
        .thenCompose(host::query)
        .whenComplete((answer, thrown) -> {
          if (thrown != null) {
            call.fail(Failure.of(thrown));
            return;
          }
          Answer.Builder valid = answer.toBuilder().clearResults();
          answer.getResultsList().forEach(result -> valid.addResults(ValidText.in(result)));
          call.succeed(Buffer.of(valid.build()));
        });
  }
}
