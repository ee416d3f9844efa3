// Preloaded into a node, it stands in for a bug in SQLite: the SQL function acosh() crashes.
#include <fcntl.h>
#include <stdlib.h>
#include <unistd.h>

static volatile int crashed;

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

// As an allocator does when it finds its memory damaged.
double atanh(double x) {
  abort();
  return x;
}
