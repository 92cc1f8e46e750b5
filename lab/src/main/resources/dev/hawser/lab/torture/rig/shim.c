/*
 * Preloaded into the nodes of `hawser torture` and of the benchmarks' faults. It fills, stalls or slows the files under
 * $SHIM_DATA and $SHIM_STORE, shifts the wall clock and drops peers' traffic, as the numbers in the file $SHIM_CONTROL say. While they
 * are zero it only passes calls on.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <netinet/in.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

struct control {
    int64_t disk_full, sync_stalled, write_stalled, clock_offset_seconds;
    /* Each sync and each synced write takes this much longer. */
    int64_t sync_delay_millis;
    /* All bytes to and from the peer ports of a five-node cluster that starts at this port vanish. */
    int64_t cut_base_port;
    /* If not 0, those two apply to this process alone. */
    int64_t only_pid;
    /* For the archive's files: no write finds space; each read and write takes this much longer. */
    int64_t store_full, store_delay_millis;
};

static const struct control calm;
static const volatile struct control *control = &calm;
static const char *data, *store;

#define REAL(name) ({ static __typeof__(name) *real; if (!real) real = dlsym(RTLD_NEXT, #name); real; })

__attribute__((constructor)) static void start(void) {
    const char *path = getenv("SHIM_CONTROL");
    data = getenv("SHIM_DATA");
    store = getenv("SHIM_STORE");
    int fd = path && data ? open(path, O_RDONLY) : -1;
    void *mapped = fd < 0 ? MAP_FAILED : mmap(NULL, sizeof calm, PROT_READ, MAP_SHARED, fd, 0);
    if (mapped == MAP_FAILED) {
        perror("the shim cannot map its control file");
        _exit(1);
    }
    close(fd);
    control = mapped;
}

static int in_data(const char *path) {
    return strncmp(path, data, strlen(data)) == 0;
}

static int is_under(const char *folder, int fd) {
    char link[32], path[PATH_MAX] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return folder && readlink(link, path, sizeof path - 1) > 0 && strncmp(path, folder, strlen(folder)) == 0;
}

static int is_data(int fd) {
    return is_under(data, fd);
}

static void wait_for_store(int fd) {
    if (control->store_delay_millis && is_under(store, fd)) {
        for (int slept = 0; slept < control->store_delay_millis; slept += 5) usleep(5000);
    }
}

static void stall(const volatile int64_t *dial, int fd) {
    if (*dial && is_data(fd)) {
        while (*dial) usleep(2000);
    }
}

static int is_chosen(void) {
    return !control->only_pid || control->only_pid == getpid();
}

static void before_sync(int fd) {
    stall(&control->sync_stalled, fd);
    if (control->sync_delay_millis && is_chosen() && is_data(fd)) {
        for (int slept = 0; slept < control->sync_delay_millis; slept += 5) usleep(5000);
    }
}

static int is_peer_port(const struct sockaddr_in6 *address) {
    int64_t offset = ntohs(address->sin6_port) - control->cut_base_port;
    return offset >= 0 && offset < 15 && offset % 3 == 0;
}

static int is_cut(int fd) {
    struct sockaddr_in6 near, far;
    socklen_t size = sizeof near;
    return control->cut_base_port && is_chosen() && !getsockname(fd, (void *) &near, &size)
        && !getpeername(fd, (void *) &far, &size) && (is_peer_port(&near) || is_peer_port(&far));
}

static int refuses_write(int fd) {
    stall(&control->write_stalled, fd);
    if ((control->sync_stalled || control->sync_delay_millis) && (fcntl(fd, F_GETFL) & O_DSYNC)) before_sync(fd);
    wait_for_store(fd);
    if (!(control->disk_full && is_data(fd)) && !(control->store_full && is_under(store, fd))) return 0;
    errno = ENOSPC;
    return 1;
}

ssize_t read(int fd, void *bytes, size_t count) {
    wait_for_store(fd);
    return REAL(read)(fd, bytes, count);
}

ssize_t write(int fd, const void *bytes, size_t count) {
    return refuses_write(fd) ? -1 : REAL(write)(fd, bytes, count);
}

ssize_t writev(int fd, const struct iovec *parts, int count) {
    if (!is_cut(fd)) return refuses_write(fd) ? -1 : REAL(writev)(fd, parts, count);
    ssize_t total = 0;
    while (count--) total += parts[count].iov_len;
    return total;
}

ssize_t send(int fd, const void *bytes, size_t count, int flags) {
    return is_cut(fd) ? (ssize_t) count : REAL(send)(fd, bytes, count, flags);
}

ssize_t recv(int fd, void *bytes, size_t count, int flags) {
    if (!is_cut(fd)) return REAL(recv)(fd, bytes, count, flags);
    while (REAL(recv)(fd, bytes, count, flags) > 0) {}
    errno = EAGAIN;
    return -1;
}

ssize_t pwrite(int fd, const void *bytes, size_t count, off_t at) {
    return refuses_write(fd) ? -1 : REAL(pwrite)(fd, bytes, count, at);
}

ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t at) {
    return refuses_write(fd) ? -1 : REAL(pwrite64)(fd, bytes, count, at);
}

int fsync(int fd) {
    before_sync(fd);
    return REAL(fsync)(fd);
}

int fdatasync(int fd) {
    before_sync(fd);
    return REAL(fdatasync)(fd);
}

int statvfs(const char *path, struct statvfs *out) {
    int result = REAL(statvfs)(path, out);
    if (result == 0 && control->disk_full && in_data(path)) out->f_bfree = out->f_bavail = 0;
    return result;
}

int statvfs64(const char *path, struct statvfs64 *out) {
    int result = REAL(statvfs64)(path, out);
    if (result == 0 && control->disk_full && in_data(path)) out->f_bfree = out->f_bavail = 0;
    return result;
}

int clock_gettime(clockid_t clock, struct timespec *out) {
    int result = REAL(clock_gettime)(clock, out);
    if (result == 0 && clock == CLOCK_REALTIME) out->tv_sec += control->clock_offset_seconds;
    return result;
}
