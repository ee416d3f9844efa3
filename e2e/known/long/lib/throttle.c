// Preloaded into a node: gives the files under THROTTLE_DIR one shared bandwidth for writes, like a cloud volume.
// The file THROTTLE_SWITCHES holds: 0: MB/s (0 for no limit), 1: microseconds for each sync, 2: microseconds for each read of a table.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile int64_t *sw; static const char *dir; static int64_t free_at; static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
__attribute__((constructor)) static void begin(void) { const char *f = getenv("THROTTLE_SWITCHES"); int fd = f ? open(f, O_RDWR) : -1; dir = getenv("THROTTLE_DIR"); if (fd >= 0) { sw = mmap(0, 64, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0); close(fd); } }
static int is(int fd, const char *part) { struct stat s; if (fstat(fd, &s) || !S_ISREG(s.st_mode)) return 0; char l[64], p[1024]; snprintf(l, sizeof l, "/proc/self/fd/%d", fd); ssize_t n = readlink(l, p, sizeof p - 1); if (n < 0) return 0; p[n] = 0; return !strncmp(p, dir, strlen(dir)) && strstr(p, part); }
static int64_t now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000L + t.tv_nsec / 1000; }
// Writers take turns in pieces of 256 KiB, as in a disk's queue.
static void pace(int fd, size_t n) { if (!sw || !sw[0] || !is(fd, "/store")) return;
  for (int64_t rate; n && (rate = sw[0]);) { size_t part = n > 262144 ? 262144 : n; n -= part; pthread_mutex_lock(&lock); int64_t t = now(); if (free_at < t - 2000) free_at = t - 2000; int64_t wait = (free_at += part / rate) - t; pthread_mutex_unlock(&lock); if (wait > 0) usleep(wait); } }
ssize_t pwrite64(int fd, const void *b, size_t n, off64_t at) { pace(fd, n); return syscall(SYS_pwrite64, fd, b, n, at); }
ssize_t pwrite(int fd, const void *b, size_t n, off_t at) { return pwrite64(fd, b, n, at); }
ssize_t write(int fd, const void *b, size_t n) { if (n > 16384) pace(fd, n); return syscall(SYS_write, fd, b, n); }
int fdatasync(int fd) { if (sw && sw[1] && is(fd, "/")) usleep(sw[1]); return syscall(SYS_fdatasync, fd); }
int fsync(int fd) { if (sw && sw[1]) usleep(sw[1]); return syscall(SYS_fsync, fd); }
ssize_t pread64(int fd, void *b, size_t n, off64_t at) { if (sw && sw[2] && is(fd, ".sst")) usleep(sw[2]); return syscall(SYS_pread64, fd, b, n, at); }
ssize_t pread(int fd, void *b, size_t n, off_t at) { return pread64(fd, b, n, at); }
