package dev.flotilla.transfer;

import com.google.common.base.Ascii;
import dev.flotilla.runtime.Failure.Code;

/**
 * How to read a line end in quotes, in a script whose lines all end in CRLF or all in CR. An editor
 * may have made it from an LF, or the value may be so. Only the script's owner can know.
 */
public enum QuotedLineEnds {
  REFUSE,
  LF,
  KEEP;

  /** The upload's query parameter. */
  public static final String PARAMETER = "quoted_line_ends";

  public static QuotedLineEnds parse(String text) {
    for (QuotedLineEnds reading : values()) {
      if (reading.toString().equals(text)) {
        return reading;
      }
    }
    throw Code.BAD_REQUEST.because(PARAMETER + " must be lf, keep or refuse");
  }

  @Override
  public String toString() {
    return Ascii.toLowerCase(name());
  }
}
