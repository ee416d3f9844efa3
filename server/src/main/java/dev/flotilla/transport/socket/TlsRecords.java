package dev.flotilla.transport.socket;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.ReferenceCountUtil;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.Principal;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;

/**
 * Passes one connection's bytes through a TLS engine, in the loop's own buffers. Netty's handler
 * costs a small message as much again as the engine does; see journal/thinner-path.md.
 */
public final class TlsRecords {
  /** Where the bytes go. Each buffer is valid only during the call. */
  public interface Ends {
    void onDecrypted(ByteBuf bytes) throws IOException;

    void onEncrypted(ByteBuf bytes);
  }

  public static final String CLOSED = "the connection was closed";

  private final SSLEngine engine;
  private final int recordBytes;
  private final Remainder partOfRecord = new Remainder();

  /** What was to be sent before the handshake had ended. */
  private final Remainder early = new Remainder();

  private SocketBuffers buffers;
  private Ends ends;
  private boolean isEstablished;

  public TlsRecords(SSLEngine engine, SocketBuffers buffers, Ends ends) {
    this.engine = engine;
    this.buffers = buffers;
    this.ends = ends;
    this.recordBytes = engine.getSession().getPacketBufferSize();
  }

  /** Goes on in another loop's buffers. */
  public TlsRecords moveTo(SocketBuffers itsBuffers, Ends itsEnds) {
    buffers = itsBuffers;
    ends = itsEnds;
    return this;
  }

  public Principal peer() throws SSLException {
    return engine.getSession().getPeerPrincipal();
  }

  /** The dialler's first call starts the handshake. */
  public void encrypt(ByteBuf bytes) throws IOException {
    if (!isEstablished) {
      early.keep(early.before(bytes), 0);
      shakeHands(HandshakeStatus.NEED_WRAP);
      return;
    }
    ByteBuffer plain = unread(bytes);
    while (plain.hasRemaining()) {
      SSLEngineResult result = wrap(plain);
      if (result.bytesProduced() == 0) {
        throw new SSLException("the engine has stopped sending");
      }
      if (!plain.hasRemaining() || buffers.encrypted.space.remaining() < recordBytes) {
        ends.onEncrypted(buffers.encrypted.drain());
      }
    }
  }

  public void decrypt(ByteBuf bytes) throws IOException {
    ByteBuf records = partOfRecord.before(bytes);
    while (records.isReadable()) {
      SSLEngineResult result =
          open(engine.unwrap(unread(records), buffers.decrypted.space.clear()));
      if (result.bytesConsumed() + result.bytesProduced() == 0
          && !needsUs(result.getHandshakeStatus())) {
        break;
      }
      records.skipBytes(result.bytesConsumed());
      shakeHands(result.getHandshakeStatus());
      if (result.bytesProduced() > 0) {
        ends.onDecrypted(buffers.decrypted.drain());
      }
    }
    partOfRecord.keep(records, 0);
  }

  public void close() {
    partOfRecord.clear();
    early.clear();
    ReferenceCountUtil.release(engine);
  }

  /** Does what the engine asks for, until it needs the peer. */
  private void shakeHands(HandshakeStatus first) throws IOException {
    HandshakeStatus status = first;
    while (needsUs(status)) {
      for (Runnable task; (task = engine.getDelegatedTask()) != null; ) {
        task.run();
      }
      status = wrap(unread(Unpooled.EMPTY_BUFFER)).getHandshakeStatus();
      ends.onEncrypted(buffers.encrypted.drain());
    }
    if (!isEstablished && status != HandshakeStatus.NEED_UNWRAP) {
      isEstablished = true;
      encrypt(early.before(Unpooled.EMPTY_BUFFER));
      early.clear();
    }
  }

  private static boolean needsUs(HandshakeStatus status) {
    return status == HandshakeStatus.NEED_TASK || status == HandshakeStatus.NEED_WRAP;
  }

  /** A failure leaves nothing in the buffer, which the next connection uses too. */
  private SSLEngineResult wrap(ByteBuffer plain) throws IOException {
    try {
      return open(engine.wrap(plain, buffers.encrypted.space));
    } catch (IOException e) {
      buffers.encrypted.space.clear();
      throw e;
    }
  }

  private static SSLEngineResult open(SSLEngineResult result) throws IOException {
    return switch (result.getStatus()) {
      case OK, BUFFER_UNDERFLOW -> result;
      case CLOSED -> throw new EOFException(CLOSED);
      case BUFFER_OVERFLOW -> throw new SSLException("a record is too long");
    };
  }

  private static ByteBuffer unread(ByteBuf bytes) {
    return bytes.internalNioBuffer(bytes.readerIndex(), bytes.readableBytes());
  }
}
