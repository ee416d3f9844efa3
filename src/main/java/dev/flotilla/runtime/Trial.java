package dev.flotilla.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Switches for one experiment, read from a file so that one warm cluster runs every variant. */
public final class Trial {
  public static final Path FILE = Path.of(System.getProperty("java.io.tmpdir"), "flotilla-trial");

  public static boolean quorumReads;
  public static boolean lazyLeader;
  public static boolean sqlOnLoop;
  public static volatile boolean eagerPages;
  public static long syncGapNanos;
  public static long proposalGapNanos;

  private Trial() {}

  public static void poll() {
    try {
      String variant = Files.exists(FILE) ? Files.readString(FILE) : "";
      quorumReads = variant.equals("quorum");
      sqlOnLoop = variant.contains("inline");
      eagerPages = variant.contains("eager");
      lazyLeader = variant.contains("lazy");
      syncGapNanos =
          variant.contains("sync1") ? 1_000_000 : variant.contains("sync2") ? 2_000_000 : 0;
      proposalGapNanos =
          variant.contains("prop1") ? 1_000_000 : variant.contains("prop2") ? 2_000_000 : 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
