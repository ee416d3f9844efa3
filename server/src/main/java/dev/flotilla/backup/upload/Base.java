package dev.flotilla.backup.upload;

import com.google.common.primitives.ImmutableLongArray;
import dev.flotilla.backup.archive.Point;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A snapshot that an uploader's last review found whole, and from which the log goes on.
 *
 * @param parts the fingerprints of their names
 * @param isDoubted any thread may set it, and the uploader then reviews the archive again
 */
record Base(Point point, long bytes, ImmutableLongArray parts, AtomicBoolean isDoubted) {
  void doubt() {
    isDoubted.set(true);
  }
}
