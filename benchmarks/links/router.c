/* Forwards IPv4 packets between TUN devices, through each sender's uplink queue and a delay line.
 *
 *     router TABLE_DESCRIPTOR HOST_COUNT ROUTER_INDEX ROUTER_COUNT PARENT_PID
 *
 * The table is shared memory with one `struct host` per address, so its owner can change the conditions and
 * read the counters at any time. This process reads the hosts whose index modulo ROUTER_COUNT is
 * ROUTER_INDEX, and ends with its parent. Host 0 is the controller, whose traffic is neither queued nor delayed.
 */

#include <arpa/inet.h>
#include <err.h>
#include <errno.h>
#include <signal.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

#define FIRST_ADDRESS 0x0A000001 /* 10.0.0.1 */
#define DESTINATION_OFFSET 16
#define IP_HEADER_SIZE 20
#define MAX_EVENT_COUNT 256
#define MAX_READS_PER_EVENT 64
#define EARLY_SECONDS 0.0005 /* Half of epoll's resolution, so that the mean delay is exact. */

struct host { /* The same fields as `_HOST_TYPE` in network.py. */
    int64_t descriptor;
    double bytes_per_second, delay_seconds, queue_seconds;
    double sent_packets, sent_bytes, dropped_packets, busy_seconds, queued_seconds, late_seconds;
    double busy_until_seconds;
};

struct packet {
    double due_seconds;
    uint64_t number;
    uint32_t source, destination;
    size_t size;
    char *data;
};

static struct host *hosts;
static uint32_t host_count;
static struct packet *heap;
static size_t heap_size, heap_capacity;

static double get_seconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + 1e-9 * now.tv_nsec;
}

static int is_earlier(const struct packet *first, const struct packet *second) {
    return first->due_seconds < second->due_seconds ||
           (first->due_seconds == second->due_seconds && first->number < second->number);
}

static void push_packet(struct packet packet) {
    if (heap_size == heap_capacity) {
        heap_capacity = 2 * heap_capacity + 1024;
        if (!(heap = realloc(heap, heap_capacity * sizeof *heap))) err(1, "realloc");
    }
    size_t index = heap_size++;
    for (; index && is_earlier(&packet, &heap[(index - 1) / 2]); index = (index - 1) / 2)
        heap[index] = heap[(index - 1) / 2];
    heap[index] = packet;
}

static struct packet pop_packet(void) {
    struct packet first = heap[0], last = heap[--heap_size];
    size_t index = 0;
    for (size_t child; (child = 2 * index + 1) < heap_size; index = child) {
        child += child + 1 < heap_size && is_earlier(&heap[child + 1], &heap[child]);
        if (!is_earlier(&heap[child], &last)) break;
        heap[index] = heap[child];
    }
    heap[index] = last;
    return first;
}

static void write_packet(uint32_t destination, const char *data, size_t size) {
    if (write(hosts[destination].descriptor, data, size) < 0) warn("write to host %u", destination);
}

static void route_packet(uint32_t source, const char *data, size_t size) {
    static uint64_t packet_count;
    uint32_t address;
    if (size < IP_HEADER_SIZE || (data[0] & 0xF0) != 0x40) return;
    memcpy(&address, data + DESTINATION_OFFSET, sizeof address);
    uint32_t destination = ntohl(address) - FIRST_ADDRESS;
    if (destination >= host_count) return;
    if (source == 0 || destination == 0) {
        write_packet(destination, data, size);
        return;
    }
    struct host *host = &hosts[source];
    double now_seconds = get_seconds();
    double wait_seconds = host->busy_until_seconds > now_seconds ? host->busy_until_seconds - now_seconds : 0;
    if (wait_seconds > host->queue_seconds) {
        host->dropped_packets++;
        return;
    }
    double send_seconds = size / host->bytes_per_second;
    host->busy_until_seconds = now_seconds + wait_seconds + send_seconds;
    host->sent_packets++;
    host->sent_bytes += size;
    host->busy_seconds += send_seconds;
    host->queued_seconds += wait_seconds;
    double due_seconds = host->busy_until_seconds + host->delay_seconds + hosts[destination].delay_seconds;
    char *copy = malloc(size);
    if (!copy) err(1, "malloc");
    push_packet((struct packet){due_seconds, packet_count++, source, destination, size, memcpy(copy, data, size)});
}

/* Return the milliseconds until the next packet is due, at most 1,000. */
static int deliver_due_packets(void) {
    while (heap_size) {
        double late_seconds = get_seconds() - heap[0].due_seconds;
        if (late_seconds < -EARLY_SECONDS) return late_seconds < -1 ? 1000 : 1000 * (EARLY_SECONDS - late_seconds);
        struct packet packet = pop_packet();
        hosts[packet.source].late_seconds += late_seconds > 0 ? late_seconds : 0;
        write_packet(packet.destination, packet.data, packet.size);
        free(packet.data);
    }
    return 1000;
}

int main(int argument_count, char **arguments) {
    static char buffer[65536];
    struct epoll_event events[MAX_EVENT_COUNT];
    if (argument_count != 6) errx(2, "expected 5 arguments");
    host_count = atoi(arguments[2]);
    hosts = mmap(NULL, host_count * sizeof *hosts, PROT_READ | PROT_WRITE, MAP_SHARED, atoi(arguments[1]), 0);
    if (hosts == MAP_FAILED) err(1, "mmap");
    int poller = epoll_create1(0), parent_pid = atoi(arguments[5]);
    for (uint32_t index = atoi(arguments[3]); index < host_count; index += atoi(arguments[4])) {
        struct epoll_event event = {EPOLLIN, {.u32 = index}};
        if (epoll_ctl(poller, EPOLL_CTL_ADD, hosts[index].descriptor, &event)) err(1, "epoll_ctl");
    }
    signal(SIGINT, SIG_IGN); /* The parent still needs the network while it stops its nodes. */
    setpriority(PRIO_PROCESS, 0, -10); /* Without the privilege, `late_seconds` grows on a busy machine. */
    while (getppid() == parent_pid) {
        int event_count = epoll_wait(poller, events, MAX_EVENT_COUNT, deliver_due_packets());
        if (event_count < 0 && errno != EINTR) err(1, "epoll_wait");
        for (int index = 0; index < event_count; index++) {
            uint32_t source = events[index].data.u32;
            ssize_t size;
            for (int count = 0; count < MAX_READS_PER_EVENT; count++) {
                if ((size = read(hosts[source].descriptor, buffer, sizeof buffer)) <= 0) break;
                route_packet(source, buffer, size);
            }
        }
    }
    return 0;
}
