package dev.flotilla.sqlite.vector;

/** How a vector's components are stored. The order is that of the types' codes. */
public enum VectorType {
  FLOAT32("F32_BLOB", "vector32"),
  FLOAT64("F64_BLOB", "vector64"),
  FLOAT1BIT("F1BIT_BLOB", "vector1bit"),
  FLOAT8("F8_BLOB", "vector8"),
  FLOAT16("F16_BLOB", "vector16"),
  FLOATB16("FB16_BLOB", "vectorb16");

  /** A column is declared with this, or with the constant's own name. */
  final String columnType;

  /** The function of SQL that makes such a vector. */
  final String constructor;

  VectorType(String columnType, String constructor) {
    this.columnType = columnType;
    this.constructor = constructor;
  }

  /** The number that stands for it in blobs and in errors. */
  @SuppressWarnings("EnumOrdinal")
  public byte code() {
    return (byte) (ordinal() + 1);
  }
}
