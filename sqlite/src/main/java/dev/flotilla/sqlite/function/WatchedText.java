package dev.flotilla.sqlite.function;

import dev.flotilla.sqlite.FunctionArguments;

/**
 * Text that reports how much of it has been read. A library that works through it then stops when
 * the request is out of time.
 *
 * @param workPerChar what the reader does for each character, in the units of {@link
 *     FunctionArguments#beforeWork}
 */
record WatchedText(String text, FunctionArguments arguments, int workPerChar)
    implements CharSequence {
  @Override
  public char charAt(int index) {
    arguments.beforeWork(workPerChar);
    return text.charAt(index);
  }

  @Override
  public int length() {
    return text.length();
  }

  @Override
  public String subSequence(int start, int end) {
    return text.substring(start, end);
  }

  @Override
  public String toString() {
    return text;
  }
}
