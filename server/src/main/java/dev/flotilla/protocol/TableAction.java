package dev.flotilla.protocol;

import com.google.common.base.Ascii;

/** What a token for tables may be allowed to do to one. */
public enum TableAction {
  DATA_READ(1),
  DATA_ADD(2),
  DATA_UPDATE(4),
  DATA_DELETE(8),
  SCHEMA_ADD(16),
  SCHEMA_UPDATE(32),
  SCHEMA_DELETE(64);

  /** Tokens hold it, so it never changes. */
  public final int bit;

  TableAction(int bit) {
    this.bit = bit;
  }

  /** The action's name in the API. */
  @Override
  public String toString() {
    return Ascii.toLowerCase(name());
  }
}
