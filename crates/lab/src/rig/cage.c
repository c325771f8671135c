// Preloaded into a node to slow or stall its disk on command, and to let it connect to its store alone.
// The rig and the node share the file that APIARY_LAB_CAGE names.

#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

static struct {
    _Atomic uint64_t store_port, disk_is_stalled, stalled_calls, connections, connections_refused;
    _Atomic uint64_t disk_bytes_per_s, disk_bytes;
} *cage;
static const char *disk;
static _Atomic uint64_t disk_busy_until_ns;

__attribute__((constructor)) static void map_cage(void) {
    const char *path = getenv("APIARY_LAB_CAGE");
    int file = path ? open(path, O_RDWR) : -1;
    void *mapped = mmap(NULL, sizeof *cage, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    disk = getenv("APIARY_LAB_DISK");
    if (mapped == MAP_FAILED || !disk) abort();
    close(file);
    cage = mapped;
}

static int is_on_disk(int file) {
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) >= 0 && !strncmp(path, disk, strlen(disk));
}

// Waits while the disk is stalled, if `path` is on it. Any but an absolute path is judged by `file`.
static void wait_for_path(int file, const char *path) {
    if (!cage || !cage->disk_is_stalled) return;
    if (path && *path == '/' ? strncmp(path, disk, strlen(disk)) : !is_on_disk(file)) return;
    cage->stalled_calls++;
    while (cage->disk_is_stalled) usleep(10000);
}

static void wait_for_disk(int file) { wait_for_path(file, NULL); }

// Returns `bytes` once a slow disk would have moved them. It serves one call at a time.
static ssize_t at_disk_speed(int file, ssize_t bytes) {
    uint64_t bytes_per_s = cage ? cage->disk_bytes_per_s : 0;
    if (!bytes_per_s || bytes <= 0 || !is_on_disk(file)) return bytes;
    cage->disk_bytes += bytes;
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    uint64_t now_ns = now.tv_sec * 1000000000ull + now.tv_nsec, busy = disk_busy_until_ns, until;
    do until = (busy > now_ns ? busy : now_ns) + bytes * 1000000000ull / bytes_per_s;
    while (!atomic_compare_exchange_weak(&disk_busy_until_ns, &busy, until));
    struct timespec end = {.tv_sec = until / 1000000000, .tv_nsec = until % 1000000000};
    while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &end, NULL) == EINTR) continue;
    return bytes;
}

ssize_t read(int file, void *bytes, size_t count) {
    wait_for_disk(file);
    return at_disk_speed(file, syscall(SYS_read, file, bytes, count));
}

ssize_t pread64(int file, void *bytes, size_t count, off64_t offset) {
    wait_for_disk(file);
    return at_disk_speed(file, syscall(SYS_pread64, file, bytes, count, offset));
}

ssize_t write(int file, const void *bytes, size_t count) {
    wait_for_disk(file);
    return at_disk_speed(file, syscall(SYS_write, file, bytes, count));
}

ssize_t writev(int file, const struct iovec *parts, int count) {
    wait_for_disk(file);
    return at_disk_speed(file, syscall(SYS_writev, file, parts, count));
}

// Defines a function that waits for `path` at `file`, and then calls the C library's of that name.
#define STALLS(type, name, file, path, parameters, arguments)              \
    type name parameters {                                                 \
        wait_for_path(file, path);                                         \
        return ((type(*) parameters)dlsym(RTLD_NEXT, #name))arguments;     \
    }

STALLS(ssize_t, pwrite64, file, NULL, (int file, const void *bytes, size_t count, off64_t at), (file, bytes, count, at))
STALLS(int, fsync, file, NULL, (int file), (file))
STALLS(int, fdatasync, file, NULL, (int file), (file))
STALLS(int, ftruncate64, file, NULL, (int file, off64_t length), (file, length))
STALLS(int, stat64, AT_FDCWD, path, (const char *path, struct stat64 *found), (path, found))
STALLS(int, statx, file, path, (int file, const char *path, int flags, unsigned mask, struct statx *found),
       (file, path, flags, mask, found))
STALLS(DIR *, opendir, AT_FDCWD, path, (const char *path), (path))
STALLS(int, mkdir, AT_FDCWD, path, (const char *path, mode_t mode), (path, mode))
STALLS(int, rename, AT_FDCWD, from, (const char *from, const char *to), (from, to))
STALLS(int, unlink, AT_FDCWD, path, (const char *path), (path))
STALLS(int, unlinkat, file, path, (int file, const char *path, int flags), (file, path, flags))

static int open_at(int folder, const char *path, int flags, va_list rest) {
    int creates = flags & O_CREAT || (flags & O_TMPFILE) == O_TMPFILE;
    wait_for_path(folder, path);
    return syscall(SYS_openat, folder, path, flags | O_LARGEFILE, creates ? va_arg(rest, mode_t) : 0);
}

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int file = open_at(AT_FDCWD, path, flags, rest);
    va_end(rest);
    return file;
}

int openat64(int folder, const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int file = open_at(folder, path, flags, rest);
    va_end(rest);
    return file;
}

int connect(int socket, __CONST_SOCKADDR_ARG to, socklen_t length) {
    const struct sockaddr_in *address = to.__sockaddr_in__;
    if (cage && (address->sin_family != AF_INET || ntohs(address->sin_port) != cage->store_port)) {
        cage->connections_refused++;
        errno = ENETUNREACH;
        return -1;
    }
    if (cage) cage->connections++;
    return syscall(SYS_connect, socket, address, length);
}
