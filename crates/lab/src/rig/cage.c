// Preloaded into a node to slow or stall its disk on command, and to let it connect to its store alone.
// The rig and the node share the file that APIARY_LAB_CAGE names.

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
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

static void wait_for_disk(int file) {
    if (!cage || !cage->disk_is_stalled || !is_on_disk(file)) return;
    cage->stalled_calls++;
    while (cage->disk_is_stalled) usleep(10000);
}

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
