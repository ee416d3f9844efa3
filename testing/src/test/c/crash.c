// Preloaded into a node, it stands in for a bug in SQLite: the SQL function acosh() crashes.
#include <fcntl.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

static volatile int crashed;
static volatile int starved;

double acosh(double x) {
  crashed = 1;
  return x + *(volatile double *)0;
}

// Says that it waits by making a file. Returns well after the crash, in a process that should be
// gone by then.
double asinh(double x) {
  close(creat(getenv("ASINH_WAITS"), 0600));
  while (!crashed) usleep(1000);
  usleep(300000);
  return x;
}

// Crashes as on a starved host, where the news is slow to leave.
double cosh(double x) {
  starved = 1;
  return acosh(x);
}

ssize_t sendto(int fd, const void *bytes, size_t count, int flags, const struct sockaddr *to,
               socklen_t to_bytes) {
  if (starved && to) {
    starved = 0;
    sleep(4);
  }
  return syscall(SYS_sendto, fd, bytes, count, flags, to, to_bytes);
}

// As an allocator does when it finds its memory damaged.
double atanh(double x) {
  abort();
  return x;
}
