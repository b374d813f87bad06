/* A one-file FUSE file system that behaves like a disk with a volatile write cache.
 * Usage: volatile_disk MOUNT_FILE BACKING_FILE CONTROL_FILE
 * CONTROL_FILE holds 32-bit words that another process may change at any time:
 *   0: mode (0 normal, 1 power off, 2 hang, 3 fail flushes, 4 fail writes)
 *   1: percentage of unflushed blocks that survive a power failure
 *   2: flush delay in microseconds      3: the mode that this program has applied
 *   5: a block whose reads fail with EIO until it is written again, or 0 */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>
#define BLOCK_BYTES 4096
enum { NORMAL, POWER_OFF, HANG, FAIL_FLUSH, FAIL_WRITE };
typedef struct { uint64_t block; char old_content[BLOCK_BYTES]; } Undo;
static int fuse_fd; static char *disk; static uint64_t disk_bytes; static uint8_t *is_dirty;
static Undo *undo_log; static size_t undo_count, undo_capacity; static volatile uint32_t *control;
static void send_reply(uint64_t unique, int error, const void *data, size_t length) {
  struct fuse_out_header header = {sizeof header + length, -error, unique};
  struct iovec parts[2] = {{&header, sizeof header}, {(void *)data, length}};
  if (writev(fuse_fd, parts, 2) < 0 && errno != ENOENT) exit(0);
}
static void end_cache(int survival_percent) {
  for (size_t index = 0; index < undo_count; index++) {
    char *target = disk + undo_log[index].block * BLOCK_BYTES;
    is_dirty[undo_log[index].block] = 0;
    if (survival_percent < 100 && rand() % 100 >= survival_percent) memcpy(target, undo_log[index].old_content, BLOCK_BYTES);
  }
  undo_count = 0;
}
static int covers_bad_block(uint64_t offset, uint64_t length) {
  return control[5] && offset < (control[5] + 1ULL + control[6]) * BLOCK_BYTES && offset + length > (uint64_t)control[5] * BLOCK_BYTES;
}
static uint32_t apply_mode(void) {
  uint32_t mode = control[0];
  if (mode == POWER_OFF && control[3] != POWER_OFF) { control[4] = undo_count; end_cache(control[1]); }
  return control[3] = mode;
}
int main(int argc, char **argv) {
  prctl(PR_SET_PDEATHSIG, SIGKILL); srand(getpid());
  int backing_fd = open(argv[2], O_RDWR); struct stat status; fstat(backing_fd, &status); disk_bytes = status.st_size;
  disk = mmap(0, disk_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, backing_fd, 0);
  control = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, open(argv[3], O_RDWR), 0);
  is_dirty = calloc(disk_bytes / BLOCK_BYTES, 1);
  fuse_fd = open("/dev/fuse", O_RDWR); char options[128];
  sprintf(options, "fd=%d,rootmode=100000,user_id=0,group_id=0", fuse_fd);
  if (mount("volatile", argv[1], "fuse", 0, options)) { perror("mount"); return 1; }
  puts("mounted"); fflush(stdout);
  static char buffer[(1 << 20) + 8192];
  for (;;) {
    struct pollfd descriptor = {fuse_fd, POLLIN, 0};
    if (poll(&descriptor, 1, 5) == 0) { apply_mode(); continue; }
    if (read(fuse_fd, buffer, sizeof buffer) < 0) { if (errno == EINTR || errno == ENOENT) continue; return 0; }
    uint32_t mode;
    while ((mode = apply_mode()) == HANG) usleep(1000);
    struct fuse_in_header *request = (void *)buffer; void *body = request + 1; uint64_t unique = request->unique;
    switch (request->opcode) {
    case FUSE_INIT: { struct fuse_init_out out = {.major = 7, .minor = 31, .max_write = 1 << 20, .flags = FUSE_BIG_WRITES | FUSE_MAX_PAGES, .max_pages = 256}; send_reply(unique, 0, &out, sizeof out); break; }
    case FUSE_GETATTR: case FUSE_SETATTR: { struct fuse_attr_out out = {.attr_valid = 3600, .attr = {.ino = 1, .size = disk_bytes, .mode = S_IFREG | 0600, .nlink = 1, .blksize = BLOCK_BYTES}}; send_reply(unique, 0, &out, sizeof out); break; }
    case FUSE_OPEN: { struct fuse_open_out out = {.open_flags = FOPEN_DIRECT_IO}; send_reply(unique, 0, &out, sizeof out); break; }
    case FUSE_READ: { struct fuse_read_in *in = body; uint64_t length = in->offset >= disk_bytes ? 0 : in->offset + in->size > disk_bytes ? disk_bytes - in->offset : in->size;
      if (mode == POWER_OFF || covers_bad_block(in->offset, length)) send_reply(unique, EIO, 0, 0); else send_reply(unique, 0, disk + in->offset, length); break; }
    case FUSE_WRITE: { struct fuse_write_in *in = body;
      if (mode == POWER_OFF || mode == FAIL_WRITE) { send_reply(unique, EIO, 0, 0); break; }
      for (uint64_t block = in->offset / BLOCK_BYTES; block * BLOCK_BYTES < in->offset + in->size; block++) if (!is_dirty[block]) {
        if (undo_count == undo_capacity) undo_log = realloc(undo_log, (undo_capacity = undo_capacity * 2 + 256) * sizeof(Undo));
        is_dirty[block] = 1; undo_log[undo_count].block = block; memcpy(undo_log[undo_count++].old_content, disk + block * BLOCK_BYTES, BLOCK_BYTES);
      }
      if (covers_bad_block(in->offset, in->size)) control[5] = 0;
      memcpy(disk + in->offset, in + 1, in->size);
      struct fuse_write_out out = {.size = in->size}; send_reply(unique, 0, &out, sizeof out); break; }
    case FUSE_FSYNC:
      if (control[2]) usleep(control[2]);
      mode = apply_mode();
      if (mode == POWER_OFF || mode == FAIL_FLUSH) { send_reply(unique, EIO, 0, 0); break; }
      end_cache(100); send_reply(unique, 0, 0, 0); break;
    case FUSE_STATFS: { struct fuse_statfs_out out = {.st = {.bsize = BLOCK_BYTES}}; send_reply(unique, 0, &out, sizeof out); break; }
    case FUSE_FLUSH: case FUSE_RELEASE: send_reply(unique, 0, 0, 0); break;
    case FUSE_FORGET: case FUSE_INTERRUPT: break;
    default: send_reply(unique, ENOSYS, 0, 0);
    }
  }
}
