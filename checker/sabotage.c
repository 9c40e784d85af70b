// Preloaded into an agent and its nodes, for faults that a namespace cannot give: a wrong clock and a sick disk.
// The nemesis sets them through the file that $SABOTAGE names; see sabotage.py.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

static struct { atomic_long clock_offset_s, sync_delay_ms, syncs_to_fail, reads_fail; } harmless, *orders = &harmless;

static int (*real_clock_gettime)(clockid_t, struct timespec*);

__attribute__((constructor)) static void take_orders(void) {
  const int file = open(getenv("SABOTAGE"), O_RDWR);
  orders = mmap(NULL, sizeof *orders, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (orders == MAP_FAILED) abort();
  close(file);
}

int clock_gettime(clockid_t clock, struct timespec* now) {
  if (!real_clock_gettime) real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
  const int result = real_clock_gettime(clock, now);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) now->tv_sec += orders->clock_offset_s;
  return result;
}

int fdatasync(int file) {
  for (long waited_ms = 0; waited_ms < orders->sync_delay_ms; waited_ms += 10) usleep(10000);
  long one = 1;
  if (atomic_compare_exchange_strong(&orders->syncs_to_fail, &one, 0)) return errno = EIO, -1;
  return syscall(SYS_fdatasync, file);
}

ssize_t preadv2(int file, const struct iovec* parts, int count, off_t offset, int flags) {
  if (orders->reads_fail) return errno = EIO, -1;
  return syscall(SYS_preadv2, file, parts, count, offset, 0, flags);
}
