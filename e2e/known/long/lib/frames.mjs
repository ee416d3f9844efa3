// What the limits7 scripts share: a raw WebSocket that costs its client little, and a node's figures.

/** A client's text frame, with a mask of zeros. */
export function frame(message) {
  const body = Buffer.from(JSON.stringify(message));
  const head =
    body.length < 126
      ? Buffer.from([0x81, 0x80 | body.length])
      : body.length < 65536
        ? Buffer.from([0x81, 0xfe, body.length >> 8, body.length & 255])
        : Buffer.from([
            0x81,
            0xff,
            0,
            0,
            0,
            0,
            body.length >>> 24,
            (body.length >> 16) & 255,
            (body.length >> 8) & 255,
            body.length & 255,
          ]);
  return Buffer.concat([head, Buffer.alloc(4), body]);
}
