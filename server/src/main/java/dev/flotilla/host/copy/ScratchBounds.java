package dev.flotilla.host.copy;

import dev.flotilla.pages.Page;
import dev.flotilla.pages.RemoteFile;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sql.sandbox.AddedFunctions;
import dev.flotilla.sqlite.FunctionLibrary;
import dev.flotilla.sqlite.Supervisor;
import dev.flotilla.sqlite.action.Action;
import dev.flotilla.sqlite.file.MemoryFile;
import dev.flotilla.sqlite.file.VfsFile;
import java.util.function.BooleanSupplier;

/** The time and memory of one task that runs our own SQL on snapshots. For one thread. */
final class ScratchBounds {
  /**
   * For SQLite, and for the pages that it changes. That is room for the receipts of some 200,000
   * replicas.
   */
  private static final long MAX_BYTES = 64 << 20;

  private final String subject;
  private final BooleanSupplier isOverdue;
  private final ScratchMemory memory;
  private long allocatedBytes;
  private long writtenBytes;

  /** {@code subject} is what a refusal calls too large. */
  ScratchBounds(String subject, BooleanSupplier isOverdue, ScratchMemory memory) {
    this.memory = memory;
    this.subject = subject;
    this.isOverdue = isOverdue;
  }

  /** For a connection to {@code file}. */
  Supervisor of(RemoteFile file) {
    return new Supervisor() {
      @Override
      public VfsFile database() {
        return file;
      }

      @Override
      public FunctionLibrary functions() {
        return AddedFunctions.ALL;
      }

      @Override
      public VfsFile createTemporaryFile() {
        return new MemoryFile();
      }

      @Override
      public boolean authorize(Action action, String subject, String detail, String schema) {
        return true;
      }

      @Override
      public void checkProgress() {
        if (isOverdue.getAsBoolean()) {
          throw tooLarge();
        }
        checkSize(file, 0);
      }

      @Override
      public void checkAllocation(long bytes) {
        checkSize(file, bytes);
      }

      @Override
      public void allocated(long bytes) {
        allocatedBytes += bytes;
      }
    };
  }

  /** What is written is on the heap as rows, as pages, and in the end as a file. */
  private void checkSize(RemoteFile file, long moreBytes) {
    writtenBytes = Math.max(writtenBytes, (long) file.written().size() * Page.BYTES);
    if (allocatedBytes + moreBytes > MAX_BYTES || writtenBytes > MAX_BYTES) {
      throw tooLarge();
    }
    memory.require(allocatedBytes + moreBytes + 3 * writtenBytes);
  }

  private Failure tooLarge() {
    return Code.TOO_LARGE.because(subject + " is too large for this, and nothing was changed");
  }
}
