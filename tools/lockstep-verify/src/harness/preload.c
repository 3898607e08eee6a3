/* LD_PRELOAD library that injects faults into an unmodified node without privileges: a wall
 * clock offset or error, a limit on free disk space, I/O errors and slow fsync. It also gives the
 * node's outgoing connections a distinct source address, by which the proxies identify it. */

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define BLOCK_BYTES 4096

/* Layout of the control file. Keep in sync with `Field` in preload.rs. */
struct control {
    _Atomic int64_t source_address;
    _Atomic int64_t clock_offset_seconds;
    _Atomic int64_t sync_delay_microseconds;
    _Atomic int64_t is_disk_limited;
    _Atomic int64_t free_bytes;
    _Atomic int64_t should_fail_wall_clock_read;
    _Atomic int64_t sync_count;
    _Atomic int64_t failing_operations;
};

/* Keep in sync with `DiskOperation` in disk_faults.rs. */
enum operation { READ = 1, WRITE = 2, SYNC = 4 };

static struct control default_control;
static struct control *control = &default_control;

/* The next definition of the function `name`, normally the one in libc. */
#define NEXT(name)                                        \
    ({                                                    \
        static void *_Atomic address;                     \
        if (!address) address = dlsym(RTLD_NEXT, #name);  \
        (__typeof__(&name))address;                       \
    })

__attribute__((constructor)) static void map_control_file(void) {
    const char *path = getenv("FAULT_CONTROL_FILE");
    if (!path) return;
    int fd = open(path, O_RDWR);
    void *mapping = mmap(NULL, sizeof *control, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    if (mapping == MAP_FAILED) {
        perror("cannot map FAULT_CONTROL_FILE");
        abort();
    }
    close(fd);
    control = mapping;
}

int connect(int fd, const struct sockaddr *address, socklen_t length) {
    if (address->sa_family == AF_INET && control->source_address) {
        struct sockaddr_in source = {.sin_family = AF_INET};
        source.sin_addr.s_addr = htonl(control->source_address);
        int enabled = 1;
        setsockopt(fd, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &enabled, sizeof enabled);
        if (bind(fd, (struct sockaddr *)&source, sizeof source)) return -1;
    }
    return NEXT(connect)(fd, address, length);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (clock == CLOCK_REALTIME && atomic_exchange(&control->should_fail_wall_clock_read, 0)) {
        errno = EINVAL;
        return -1;
    }
    int result = NEXT(clock_gettime)(clock, time);
    if (!result && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE))
        time->tv_sec += control->clock_offset_seconds;
    return result;
}

/* Returns true and sets EIO if `operation` fails on `fd`. Only the data directory, which lies beside
 * the control file, is affected. */
static bool is_failing(int fd, enum operation operation) {
    if (!(control->failing_operations & operation)) return false;
    const char *control_path = getenv("FAULT_CONTROL_FILE");
    char link[32], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) < 0 ||
        strncmp(path, control_path, strrchr(control_path, '/') + 1 - control_path))
        return false;
    errno = EIO;
    return true;
}

ssize_t read(int fd, void *buffer, size_t length) {
    return is_failing(fd, READ) ? -1 : NEXT(read)(fd, buffer, length);
}

ssize_t pread64(int fd, void *buffer, size_t length, off64_t offset) {
    return is_failing(fd, READ) ? -1 : NEXT(pread64)(fd, buffer, length, offset);
}

static void delay_sync(void) {
    control->sync_count++;
    if (control->sync_delay_microseconds) usleep(control->sync_delay_microseconds);
}

int fsync(int fd) {
    delay_sync();
    return is_failing(fd, SYNC) ? -1 : NEXT(fsync)(fd);
}

int fdatasync(int fd) {
    delay_sync();
    return is_failing(fd, SYNC) ? -1 : NEXT(fdatasync)(fd);
}

static int64_t round_to_blocks(int64_t size) {
    return (size + BLOCK_BYTES - 1) / BLOCK_BYTES * BLOCK_BYTES;
}

/* Returns the size of `fd` in whole blocks, or -1 if the disk limit does not apply to it. */
static int64_t get_limited_size(int fd) {
    struct stat status, log;
    if (!control->is_disk_limited || fstat(fd, &status) || !S_ISREG(status.st_mode)) return -1;
    if (!fstat(STDERR_FILENO, &log) && log.st_dev == status.st_dev && log.st_ino == status.st_ino)
        return -1;
    return round_to_blocks(status.st_size);
}

/* Charges the growth caused by writing `length` bytes at `offset` (-1: the file position).
 * Returns false and sets ENOSPC if it exceeds `free_bytes`, or EIO if writes fail. */
static bool reserve_space(int fd, int64_t offset, int64_t length) {
    if (is_failing(fd, WRITE)) return false;
    int64_t size = get_limited_size(fd);
    if (size < 0) return true;
    if (offset < 0) offset = lseek(fd, 0, fcntl(fd, F_GETFL) & O_APPEND ? SEEK_END : SEEK_CUR);
    int64_t growth = round_to_blocks(offset + length) - size;
    if (growth <= 0 || atomic_fetch_sub(&control->free_bytes, growth) >= growth) return true;
    control->free_bytes += growth;
    errno = ENOSPC;
    return false;
}

ssize_t write(int fd, const void *buffer, size_t length) {
    return reserve_space(fd, -1, length) ? NEXT(write)(fd, buffer, length) : -1;
}

ssize_t writev(int fd, const struct iovec *buffers, int buffer_count) {
    size_t length = 0;
    for (int index = 0; index < buffer_count; index++) length += buffers[index].iov_len;
    return reserve_space(fd, -1, length) ? NEXT(writev)(fd, buffers, buffer_count) : -1;
}

ssize_t pwrite64(int fd, const void *buffer, size_t length, off64_t offset) {
    return reserve_space(fd, offset, length) ? NEXT(pwrite64)(fd, buffer, length, offset) : -1;
}

int fallocate(int fd, int mode, off_t offset, off_t length) {
    return reserve_space(fd, offset, length) ? NEXT(fallocate)(fd, mode, offset, length) : -1;
}

int posix_fallocate(int fd, off_t offset, off_t length) {
    return reserve_space(fd, offset, length) ? NEXT(posix_fallocate)(fd, offset, length) : errno;
}

/* Sparse growth is charged at once, because later writes into the hole are not. */
int ftruncate64(int fd, off64_t length) {
    int64_t released_bytes = get_limited_size(fd) - round_to_blocks(length);
    if (released_bytes > 0) control->free_bytes += released_bytes;
    return reserve_space(fd, 0, length) ? NEXT(ftruncate64)(fd, length) : -1;
}

/* Credits the size of `path`, whose last link is about to be removed. */
static void release_space(int directory_fd, const char *path) {
    struct stat status;
    if (control->is_disk_limited && !fstatat(directory_fd, path, &status, AT_SYMLINK_NOFOLLOW) &&
        S_ISREG(status.st_mode) && status.st_nlink == 1)
        control->free_bytes += round_to_blocks(status.st_size);
}

int unlinkat(int directory_fd, const char *path, int flags) {
    release_space(directory_fd, path);
    return NEXT(unlinkat)(directory_fd, path, flags);
}

int unlink(const char *path) { return unlinkat(AT_FDCWD, path, 0); }

int rename(const char *old_path, const char *new_path) {
    if (strcmp(old_path, new_path)) release_space(AT_FDCWD, new_path);
    return NEXT(rename)(old_path, new_path);
}

int statvfs64(const char *path, struct statvfs64 *status) {
    int result = NEXT(statvfs64)(path, status);
    int64_t free_bytes = control->free_bytes;
    if (!result && control->is_disk_limited)
        status->f_bfree = status->f_bavail = free_bytes > 0 ? free_bytes / status->f_frsize : 0;
    return result;
}
