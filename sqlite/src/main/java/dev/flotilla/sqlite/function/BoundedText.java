package dev.flotilla.sqlite.function;

/**
 * A result that is built from parts, and is refused as soon as it is longer than a value may be.
 */
final class BoundedText {
  private final Operands given;
  private final StringBuilder text = new StringBuilder();

  BoundedText(Operands given) {
    this.given = given;
  }

  BoundedText append(String part) {
    return repeat(part, 1);
  }

  BoundedText repeat(String part, int times) {
    long added = (long) part.length() * times;
    given.arguments().checkResultSize(text.length() + added);
    given.arguments().beforeWork(1 + added);
    given.arguments().beforeHolding(Operands.HEAP_PER_BYTE * added);
    text.repeat(part, part.isEmpty() ? 0 : times);
    return this;
  }

  @Override
  public String toString() {
    return text.toString();
  }
}
