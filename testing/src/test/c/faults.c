// Preloaded into a node, this makes its wall clock and its disk misbehave on command, with no
// privileges. It also notes on each file how much of it has been synced, so that the harness can
// throw the rest away as a power loss would. FAULT_SWITCHES names the file of commands, and
// FAULT_DISK the folder that stands for the disk.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/xattr.h>
#include <time.h>
#include <unistd.h>

// In the order of Switches.Switch.
struct switches {
  int64_t clock_offset_seconds;
  int64_t sync_delay_millis;
  int64_t sync_fails;
  int64_t disk_full;
  int64_t free_mebibytes;
};

enum { BLOCK = 4096 };

static const struct switches all_off;
static const volatile struct switches *switches = &all_off;
static const char *disk;

#define REAL(name)                                                                                 \
  static __typeof__(name) *real;                                                                   \
  if (!real) real = dlsym(RTLD_NEXT, #name)

__attribute__((constructor)) static void map_switches(void) {
  disk = getenv("FAULT_DISK");
  int fd = open(getenv("FAULT_SWITCHES"), O_RDONLY);
  void *mapped = mmap(NULL, sizeof all_off, PROT_READ, MAP_SHARED, fd, 0);
  if (mapped == MAP_FAILED) {
    perror("FAULT_SWITCHES");
    abort();
  }
  close(fd);
  switches = mapped;
}

static bool on_disk(int fd) {
  char link[32], path[PATH_MAX];
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  ssize_t length = readlink(link, path, sizeof path);
  return length >= (ssize_t)strlen(disk) && memcmp(path, disk, strlen(disk)) == 0;
}

// The JVM's wall clock. The monotonic clock is left alone.
int clock_gettime(clockid_t clock, struct timespec *time) {
  REAL(clock_gettime);
  int result = real(clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += switches->clock_offset_seconds;
  return result;
}

static int wait_for_sync(void) {
  usleep(300 + 1000 * switches->sync_delay_millis);
  if (!switches->sync_fails) return 0;
  errno = EIO;
  return -1;
}

static int note_size(int fd, const struct stat *file) {
  if (!S_ISREG(file->st_mode)) return 0;
  char size[24];
  return fsetxattr(fd, "user.synced", size, sprintf(size, "%jd", (intmax_t)file->st_size), 0);
}

// The sync itself is skipped: the note is what survives the only power loss that there will be.
static int pretend_to_sync(int fd) {
  struct stat file;
  return fstat(fd, &file) != 0 || wait_for_sync() != 0 ? -1 : note_size(fd, &file);
}

int fsync(int fd) {
  REAL(fsync);
  return on_disk(fd) ? pretend_to_sync(fd) : real(fd);
}

int fdatasync(int fd) {
  REAL(fdatasync);
  return on_disk(fd) ? pretend_to_sync(fd) : real(fd);
}

// A full disk takes a part of a write, and then refuses the rest.
ssize_t write(int fd, const void *bytes, size_t count) {
  REAL(write);
  if (!switches->disk_full || !on_disk(fd)) return real(fd, bytes, count);
  if (count > 64) return real(fd, bytes, count / 2);
  errno = ENOSPC;
  return -1;
}

// The log's files are synced by the write itself. One that fails, or is killed while it waits, has
// written only its first half.
ssize_t pwrite(int fd, const void *bytes, size_t count, off_t offset) {
  REAL(pwrite);
  if (!(fcntl(fd, F_GETFL) & O_DSYNC) || !on_disk(fd)) return real(fd, bytes, count, offset);
  struct stat file;
  if (switches->disk_full && fstat(fd, &file) == 0 && offset + (off_t)count > file.st_size) {
    errno = ENOSPC;
    return -1;
  }
  size_t half = count / 2 / BLOCK * BLOCK;
  if (half && real(fd, bytes, half, offset) < 0) return -1;
  if (wait_for_sync() != 0) return -1;
  ssize_t rest = real(fd, (const char *)bytes + half, count - half, offset + half);
  return rest < 0 || fstat(fd, &file) != 0 || note_size(fd, &file) != 0 ? -1 : (ssize_t)half + rest;
}

ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t offset)
    __attribute__((alias("pwrite")));

// A disk that is nearly full says so, and still takes what is written.
int statvfs(const char *path, struct statvfs *system) {
  REAL(statvfs);
  int result = real(path, system);
  if (result == 0 && switches->free_mebibytes && strncmp(path, disk, strlen(disk)) == 0) {
    system->f_bfree = system->f_bavail = (switches->free_mebibytes << 20) / system->f_frsize;
  }
  return result;
}

int statvfs64(const char *path, struct statvfs64 *system) __attribute__((alias("statvfs")));
