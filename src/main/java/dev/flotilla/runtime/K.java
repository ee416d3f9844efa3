package dev.flotilla.runtime;

public final class K {
  public static final String[] V = System.getProperty("k", "-").split(",");

  public static int slot() {
    return (int) (System.currentTimeMillis() / 1130 % V.length);
  }

  public static boolean on(char c) {
    return V[slot()].indexOf(c) >= 0;
  }
}
