/*
 * Preloaded into the nodes of a benchmark's cluster. The file $TROUBLE holds "PID MILLIS PORT". In that process, or in all
 * if PID is 0, each sync and each synced write takes MILLIS longer; and unless PORT is 0, all bytes to and from the peer
 * ports of a five-node cluster that starts at PORT vanish. While the file starts with a space, calls are only passed on.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

#define REAL(name) ({ static __typeof__(name) *real; if (!real) real = dlsym(RTLD_NEXT, #name); real; })

struct trouble {
    int pid, millis, port;
};

static const char *control = " ";

__attribute__((constructor)) static void start(void) {
    int fd = open(getenv("TROUBLE"), O_RDONLY);
    control = mmap(NULL, 64, PROT_READ, MAP_SHARED, fd, 0);
    close(fd);
}

static struct trouble trouble(void) {
    struct trouble now;
    int mine = *control != ' ' && sscanf(control, "%d %d %d", &now.pid, &now.millis, &now.port) == 3
        && (!now.pid || now.pid == getpid());
    return mine ? now : (struct trouble){0};
}

static void dawdle(void) {
    for (int slept = 0; slept < trouble().millis; slept += 5) usleep(5000);
}

static int is_peer_port(struct sockaddr_in6 *address, int first) {
    int offset = ntohs(address->sin6_port) - first;
    return offset >= 0 && offset < 15 && offset % 3 == 0;
}

static int is_cut(int fd) {
    int first = trouble().port;
    struct sockaddr_in6 near, far;
    socklen_t size = sizeof near;
    return first && !getsockname(fd, (void *) &near, &size) && !getpeername(fd, (void *) &far, &size)
        && (is_peer_port(&near, first) || is_peer_port(&far, first));
}

ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t at) {
    if (trouble().millis && (fcntl(fd, F_GETFL) & O_DSYNC)) dawdle();
    return REAL(pwrite64)(fd, bytes, count, at);
}

ssize_t pwrite(int fd, const void *bytes, size_t count, off_t at) {
    return pwrite64(fd, bytes, count, at);
}

int fsync(int fd) {
    dawdle();
    return REAL(fsync)(fd);
}

int fdatasync(int fd) {
    dawdle();
    return REAL(fdatasync)(fd);
}

ssize_t send(int fd, const void *bytes, size_t count, int flags) {
    return is_cut(fd) ? (ssize_t) count : REAL(send)(fd, bytes, count, flags);
}

ssize_t writev(int fd, const struct iovec *parts, int count) {
    if (!is_cut(fd)) return REAL(writev)(fd, parts, count);
    ssize_t total = 0;
    while (count--) total += parts[count].iov_len;
    return total;
}

ssize_t recv(int fd, void *bytes, size_t count, int flags) {
    if (!is_cut(fd)) return REAL(recv)(fd, bytes, count, flags);
    while (REAL(recv)(fd, bytes, count, flags) > 0) {}
    errno = EAGAIN;
    return -1;
}
