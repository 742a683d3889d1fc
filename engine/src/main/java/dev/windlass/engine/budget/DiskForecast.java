package dev.windlass.engine.budget;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Forecasts the room on all disks together. Ledgers go to whichever nodes have room, so one full disk stops nothing. But
 * each copy needs a node of its own, so neither do one or two empty disks help.
 */
public final class DiskForecast {
    private static final int COPIES = 3;

    /**
     * The share of the disks that may be planned for. The rest is for forecasts that were too low, for uneven
     * placement, and for deleted ledgers until they are freed.
     */
    private static final double LIMIT_SHARE = 0.9;

    /**
     * The disk space that each byte of input is expected to need, for each copy: the input itself, the changes to the
     * state, and a third of what the owner spills.
     */
    private static final int DISK_BYTES_PER_INPUT_BYTE = 7;

    /**
     * Like {@link #DISK_BYTES_PER_INPUT_BYTE}, for a job with stored sets. A link of 24 bytes takes as many again in
     * the sets, and for a while half as many more.
     */
    private static final int WITH_SETS_PER_INPUT_BYTE = 9;

    /** {@code roomBytes} is what is left for new ledgers. */
    private record NodeDisk(int node, long ledgerBytes, long neededBytes, long roomBytes) {}

    private DiskForecast() {}

    /**
     * Forecasts the disks' room. {@code allUp} is false while a node is missing, since the reserve for a lost node is
     * then being used for its copies.
     */
    public static Forecast of(Layout layout, Map<Integer, Usage> live, boolean allUp, long pendingBytes) {
        return of(layout, live, allUp, pendingBytes, /* withoutRoomiest= */ false);
    }

    /**
     * Returns how full the cluster is, given that every copy must still find a node once the roomiest is lost. Writes go on beyond
     * that, as they do in a cluster of three nodes, since otherwise three new nodes would not help a full one.
     */
    public static Room afterAnyLoss(Layout layout, Map<Integer, Usage> live, boolean allUp, long pendingBytes) {
        return of(layout, live, allUp, pendingBytes, /* withoutRoomiest= */ true)
                .room();
    }

    /**
     * Returns the nodes whose disks have reached their limit, if enough others have room. What is left on them is then kept for the
     * input that has been accepted when one of those others is lost.
     */
    public static int[] nodesToSpare(Layout layout, Map<Integer, Usage> live) {
        List<NodeDisk> disks = roomiestFirst(layout, live, COPIES);
        int[] atLimit = disks.stream()
                .filter(disk -> disk.roomBytes() == 0)
                .mapToInt(NodeDisk::node)
                .toArray();
        return disks.size() - atLimit.length >= COPIES ? atLimit : new int[0];
    }

    private static Forecast of(
            Layout layout, Map<Integer, Usage> live, boolean allUp, long pendingBytes, boolean withoutRoomiest) {
        int copies = Math.min(COPIES, live.size());
        List<NodeDisk> disks = roomiestFirst(layout, live, copies);
        long roomBytes = disks.stream().mapToLong(NodeDisk::roomBytes).sum();
        long lossBytes = allUp && disks.size() > copies ? largestLoss(disks, layout.zones()) : 0;
        List<NodeDisk> takers = withoutRoomiest && lossBytes > 0 ? disks.subList(1, disks.size()) : disks;
        long bytesPerCopy = Math.min((roomBytes - lossBytes) / copies, placeableBytes(takers, copies));
        long neededBytes = disks.stream().mapToLong(NodeDisk::neededBytes).sum();
        Room room = new Room(
                Resource.DISK, disks.getLast().node(), neededBytes, Math.max(0, neededBytes + copies * bytesPerCopy));
        boolean hasSets = layout.largest(Footprint::setsBytes) > 0;
        return Forecast.of(
                room, pendingBytes, copies * (hasSets ? WITH_SETS_PER_INPUT_BYTE : DISK_BYTES_PER_INPUT_BYTE));
    }

    /** A lost node takes its room with it, and its copies are made again in the room of the others. */
    private static long largestLoss(List<NodeDisk> disks, List<List<Integer>> zones) {
        Map<Integer, Long> losses = new HashMap<>();
        disks.forEach(disk -> losses.put(disk.node(), disk.roomBytes() + disk.ledgerBytes()));
        return zones.stream()
                .mapToLong(zone -> zone.stream()
                        .mapToLong(node -> losses.getOrDefault(node, 0L))
                        .sum())
                .reduce(Collections.max(losses.values()), Math::max);
    }

    /** Returns how much can be stored with each copy on a disk of its own. */
    private static long placeableBytes(List<NodeDisk> roomiestFirst, int copies) {
        long roomBytes = roomiestFirst.stream().mapToLong(NodeDisk::roomBytes).sum();
        long bytes = Long.MAX_VALUE;
        for (int roomiest = 0; roomiest < copies; roomiest++) {
            bytes = Math.min(bytes, roomBytes / (copies - roomiest));
            roomBytes -= roomiestFirst.get(roomiest).roomBytes();
        }
        return bytes;
    }

    private static List<NodeDisk> roomiestFirst(Layout layout, Map<Integer, Usage> live, int copies) {
        Map<Integer, Long> spilled = layout.owned(Footprint::spilledBytes);
        Map<Integer, Long> spillToCome = layout.toCome(Footprint::spilledBytes);
        // Every node may be writing one partition's checkpoint or sets, before it can delete the previous one.
        long checkpointBytes =
                copies * Math.max(layout.largest(Footprint::pageBytes), layout.largest(Footprint::setsBytes));
        Map<Long, Integer> sharers = new HashMap<>();
        live.values().forEach(usage -> sharers.merge(usage.disk().device(), 1, Integer::sum));
        List<NodeDisk> disks = new ArrayList<>();
        live.forEach((node, usage) -> {
            long ledgerBytes = usage.disk().ledgerBytes();
            long usedBytes = ledgerBytes + spilled.getOrDefault(node, 0L);
            long freeBytes =
                    usage.disk().freeBytes() / sharers.getOrDefault(usage.disk().device(), 1);
            long limitBytes = (long) ((ledgerBytes + usage.disk().copyBytes() + freeBytes) * LIMIT_SHARE);
            long neededBytes = usedBytes + spillToCome.getOrDefault(node, 0L) + checkpointBytes;
            disks.add(new NodeDisk(node, ledgerBytes, neededBytes, Math.max(0, limitBytes - neededBytes)));
        });
        disks.sort(Comparator.comparingLong(NodeDisk::roomBytes)
                .thenComparingLong(disk -> -disk.neededBytes())
                .thenComparingInt(disk -> -disk.node())
                .reversed());
        return disks;
    }
}
