package dev.flotilla.hrana;

import com.google.protobuf.ByteString;
import dev.flotilla.wire.hrana.CursorEntry;
import dev.flotilla.wire.hrana.CursorRequest;
import dev.flotilla.wire.hrana.PipelineRequest;
import dev.flotilla.wire.hrana.PipelineResponse;
import dev.flotilla.wire.hrana.SocketWire;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.StreamResult;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;

/** Hrana 3 as protobuf. The model has the same field numbers, so little needs translating. */
public final class ProtobufEncoding implements Encoding {
  @Override
  public String contentType() {
    return "application/x-protobuf";
  }

  @Override
  public boolean isText() {
    return false;
  }

  @Override
  public PipelineRequest readPipeline(ByteString body) {
    return ProtobufShape.parse(body, PipelineRequest.getDescriptor(), PipelineRequest.parser());
  }

  @Override
  public CursorRequest readCursor(ByteString body) {
    return ProtobufShape.parse(body, CursorRequest.getDescriptor(), CursorRequest.parser());
  }

  @Override
  public void writePipeline(
      OutputStream body, String baton, List<StreamRequest> requests, List<StreamResult> results) {
    PipelineResponse.Builder response = PipelineResponse.newBuilder().setBaton(baton);
    results.forEach(result -> response.addResults(ValidText.in(result)));
    try {
      response.build().writeTo(body);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void writeCursor(OutputStream body, String baton, Iterator<CursorEntry> entries) {
    try {
      PipelineResponse.newBuilder().setBaton(baton).build().writeDelimitedTo(body);
      while (entries.hasNext()) {
        ValidText.in(entries.next()).writeDelimitedTo(body);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public ClientMessage readMessage(ByteString frame) {
    return ProtobufMessages.read(
        ProtobufShape.parse(
            frame, SocketWire.FromClient.getDescriptor(), SocketWire.FromClient.parser()));
  }

  @Override
  public byte[] writeMessage(ServerMessage message) {
    return ProtobufMessages.write(message).toByteArray();
  }
}
