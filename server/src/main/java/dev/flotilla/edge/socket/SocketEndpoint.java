package dev.flotilla.edge.socket;

import com.google.common.base.Ascii;
import dev.flotilla.edge.ClientLoop;
import dev.flotilla.edge.http.HangUpCheck;
import dev.flotilla.edge.http.Occupant;
import dev.flotilla.edge.http.RequestHead;
import dev.flotilla.edge.http.Response;
import dev.flotilla.edge.query.Address;
import dev.flotilla.edge.query.Queries;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.hrana.Encoding;
import dev.flotilla.hrana.JsonEncoding;
import dev.flotilla.hrana.ProtobufEncoding;
import dev.flotilla.runtime.Failure.Code;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The opening handshake, which chooses the encoding. The token comes later, in a hello. */
public final class SocketEndpoint {
  private static final String PROTOBUF = "hrana3-protobuf";
  private static final String VERSION = "13";

  /**
   * Best first. Each version is a superset of those before it, so one server speaks them all. JSON
   * comes before protobuf, in which {@code @libsql/hrana-client} misreads a cursor's last rowid.
   */
  private static final List<String> SUBPROTOCOLS = List.of("hrana3", PROTOBUF, "hrana2", "hrana1");

  private final NodeContext context;
  private final ClientLoop clientLoop;

  public SocketEndpoint(ClientLoop clientLoop) {
    this.context = clientLoop.context();
    this.clientLoop = clientLoop;
  }

  /** Also one that a proxy has spoilt, so that its refusal can say how. */
  public static boolean isHandshake(RequestHead request) {
    return request.method().equals("GET")
        && (names(request, HttpHeaderNames.UPGRADE, "websocket")
            || !request.header(HttpHeaderNames.SEC_WEBSOCKET_KEY).isEmpty());
  }

  private static boolean names(RequestHead request, CharSequence header, String item) {
    return request.list(header).stream().anyMatch(it -> Ascii.equalsIgnoreCase(it, item));
  }

  public Response accept(RequestHead request, Address address) {
    if (request.header(HttpHeaderNames.SEC_WEBSOCKET_KEY).isEmpty()
        || !names(request, HttpHeaderNames.UPGRADE, "websocket")
        || !names(request, HttpHeaderNames.CONNECTION, "upgrade")
        || !request.header(HttpHeaderNames.SEC_WEBSOCKET_VERSION).equals(VERSION)) {
      throw Code.BAD_REQUEST.because(
          "a WebSocket handshake needs Upgrade: websocket, Connection: Upgrade, a key, and version "
              + VERSION
              + "; a proxy drops the first two unless it is told to pass them on");
    }
    String subprotocol = choose(request.list(HttpHeaderNames.SEC_WEBSOCKET_PROTOCOL));
    Encoding encoding = PROTOBUF.equals(subprotocol) ? new ProtobufEncoding() : new JsonEncoding();
    int maxBytes = context.limits().requestBytes();
    HangUpCheck check = request.hangUpCheck().withoutLooks();
    return Response.upgrade((channel, head, mover) -> {
      WebSocketDecoderConfig frames =
          WebSocketDecoderConfig.newBuilder().maxFramePayloadLength(maxBytes).build();
      new WebSocketServerHandshaker13("", subprotocol, frames).handshake(channel, head);
      channel.pipeline().addLast(new Fragments(maxBytes));
      // Unlike one of HTTP, a client that has finished sending waits for nothing.
      BooleanSupplier isOpen = () -> channel.isActive() && !channel.hasAttr(Occupant.HAS_SENT_FIN);
      Conversation conversation =
          new Conversation(clientLoop, address, Queries.Caller.onWebSocket(isOpen, check));
      return new Socket(clientLoop, channel, encoding, conversation, mover).start();
    });
  }

  /** Null for a client that offers none, which speaks version 1. */
  private static @Nullable String choose(List<String> offered) {
    if (offered.isEmpty()) {
      return null;
    }
    return SUBPROTOCOLS.stream()
        .filter(offered::contains)
        .findFirst()
        .orElseThrow(() ->
            Code.BAD_REQUEST.because(
                "the subprotocol must be one of " + String.join(", ", SUBPROTOCOLS)));
  }
}
