/*
 * Preloaded into the checker's own nodes, to make their calls hang or fail. It acts only on the process that it is in.
 *
 * WINDLASS_STALLS names a folder of switches. A fault is on while that has a symbolic link KIND-PID, which points to the
 * node's data directory. The folder "met" appears there once a call has met a fault.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#define CALL_ORIGINAL(name, ...) \
    static __typeof__(name) *original; \
    if (!original) original = dlsym(RTLD_NEXT, #name); \
    return original(__VA_ARGS__)

/* Tells whether a fault is on, and if so reads the data directory into `data`. */
static bool is_on(const char *kind, char data[PATH_MAX]) {
    const char *switches = getenv("WINDLASS_STALLS");
    if (!switches) return false;
    char name[PATH_MAX];
    snprintf(name, sizeof name, "%s/%s-%d", switches, kind, getpid());
    int before = errno;
    ssize_t length = readlink(name, data, PATH_MAX - 1);
    errno = before;
    if (length > 0) data[length] = '\0';
    return length > 0;
}

static void note_met(void) {
    char name[PATH_MAX];
    snprintf(name, sizeof name, "%s/met", getenv("WINDLASS_STALLS"));
    mkdir(name, 0700);
}

static bool is_under(int fd, const char *folder) {
    char name[32], path[PATH_MAX];
    snprintf(name, sizeof name, "/proc/self/fd/%d", fd);
    ssize_t prefix = strlen(folder);
    return readlink(name, path, sizeof path) > prefix && !strncmp(path, folder, prefix) && path[prefix] == '/';
}

static void hang(const char *kind, int fd) {
    char data[PATH_MAX];
    while (is_on(kind, data) && is_under(fd, data)) {
        note_met();
        usleep(50000);
    }
}

/* `end` is where the write would end. */
static void hang_if_growing(int fd, off64_t end) {
    struct stat64 file;
    if (!fstat64(fd, &file) && end > file.st_size) hang("hung-growth", fd);
}

/* Does to a write at the file's or socket's present position what is due, and tells whether it is to fail. */
static bool disturb_write(int fd, size_t bytes) {
    char data[PATH_MAX];
    if (is_on("hung-growth", data) && is_under(fd, data)) hang_if_growing(fd, lseek64(fd, 0, SEEK_CUR) + bytes);
    int domain;
    socklen_t size = sizeof domain;
    if (!is_on("reset", data) || getsockopt(fd, SOL_SOCKET, SO_DOMAIN, &domain, &size) || domain == AF_UNIX) return false;
    /* Connecting to no address resets a TCP connection, and leaves its descriptor open. */
    struct sockaddr nowhere = {.sa_family = AF_UNSPEC};
    connect(fd, &nowhere, sizeof nowhere);
    note_met();
    errno = ECONNRESET;
    return true;
}

ssize_t write(int fd, const void *buffer, size_t bytes) {
    if (disturb_write(fd, bytes)) return -1;
    CALL_ORIGINAL(write, fd, buffer, bytes);
}

ssize_t writev(int fd, const struct iovec *parts, int count) {
    size_t bytes = 0;
    for (int part = 0; part < count; part++) bytes += parts[part].iov_len;
    if (disturb_write(fd, bytes)) return -1;
    CALL_ORIGINAL(writev, fd, parts, count);
}

ssize_t send(int fd, const void *buffer, size_t bytes, int flags) {
    if (disturb_write(fd, bytes)) return -1;
    CALL_ORIGINAL(send, fd, buffer, bytes, flags);
}

ssize_t pwrite64(int fd, const void *buffer, size_t bytes, off64_t position) {
    hang_if_growing(fd, position + bytes);
    CALL_ORIGINAL(pwrite64, fd, buffer, bytes, position);
}

ssize_t pread64(int fd, void *buffer, size_t bytes, off64_t position) {
    hang("hung-reads", fd);
    CALL_ORIGINAL(pread64, fd, buffer, bytes, position);
}

int fsync(int fd) {
    hang("hung-syncs", fd);
    CALL_ORIGINAL(fsync, fd);
}

int fdatasync(int fd) {
    hang("hung-syncs", fd);
    CALL_ORIGINAL(fdatasync, fd);
}
