package dev.flotilla.hrana;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.hrana.PipelineRequest;
import dev.flotilla.wire.hrana.PipelineResponse;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.StreamResult;
import dev.flotilla.wire.hrana.Value;
import java.io.IOException;
import java.util.List;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;

class ProtobufEncodingTest {
  private final Encoding protobuf = new ProtobufEncoding();

  @Provide
  Arbitrary<List<Value>> rows() {
    return Samples.values().list().ofMaxSize(8);
  }

  @Property
  void valuesPassBothWays(@ForAll("rows") List<Value> row) throws IOException {
    assertThat(Typed.read(protobuf, pipeline(row)).getRequestsList())
        .containsExactly(Samples.execute(row));
    assertThat(write(row)).isEqualTo(Samples.executed(row));
  }

  @Property
  void anyBytesAreReadOrRefused(@ForAll byte[] bytes) {
    try {
      assertThat(Typed.read(protobuf, ByteString.copyFrom(bytes)).getRequestsList())
          .noneMatch(
              request -> request.getRequestCase() == StreamRequest.RequestCase.REQUEST_NOT_SET);
    } catch (Failure failure) {
      assertThat(failure.code()).isEqualTo(Code.BAD_REQUEST);
    }
  }

  @Test
  void invalidUtf8IsRefused() {
    List<Value> broken = List.of(Samples.BROKEN_TEXT);
    assertThatThrownBy(() -> Typed.read(protobuf, pipeline(broken))).hasMessageContaining("UTF-8");
  }

  @Test
  void aValueOfNoKindIsRefused() {
    assertThatThrownBy(() -> Typed.read(protobuf, pipeline(List.of(Value.getDefaultInstance()))))
        .hasMessageContaining("a Value has no known kind");
  }

  @Test
  void depthIsBounded() {
    assertThatThrownBy(
            () -> Typed.read(protobuf, Samples.negated(Encoding.MAX_DEPTH).toByteString()))
        .hasMessageContaining("nesting depth");
  }

  @Test
  void aFloodOfTinyMessagesIsRefused() {
    ByteString closes = ByteString.fromHex("12020a00".repeat(500_000));
    assertThatThrownBy(() -> Typed.read(protobuf, closes))
        .hasMessageContaining("more than 1000000");
  }

  private static ByteString pipeline(List<Value> arguments) {
    return PipelineRequest.newBuilder()
        .addRequests(Samples.execute(arguments))
        .build()
        .toByteString();
  }

  private StreamResult write(List<Value> row) throws IOException {
    ByteString body = Typed.write(protobuf, Samples.execute(row), Samples.executed(row));
    return PipelineResponse.parseFrom(body).getResults(0);
  }
}
