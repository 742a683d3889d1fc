package dev.windlass.components.contraction.store;

/** Sorts the numbers from 0 up to a count by a small key, and keeps their order within each key. */
public final class CountingSort {
    private CountingSort() {}

    /** Returns where each index is in an {@link #order}. */
    public static int[] places(int[] order) {
        int[] places = new int[order.length];
        for (int place = 0; place < order.length; place++) {
            places[order[place]] = place;
        }
        return places;
    }

    /** Returns the indexes of {@code keys}, whose elements are below {@code keyLimit}, in the order of their keys. */
    public static int[] order(int[] keys, int keyLimit) {
        int[] starts = new int[keyLimit + 1];
        for (int key : keys) {
            starts[key + 1]++;
        }
        for (int key = 0; key < keyLimit; key++) {
            starts[key + 1] += starts[key];
        }
        int[] order = new int[keys.length];
        for (int index = 0; index < keys.length; index++) {
            order[starts[keys[index]]++] = index;
        }
        return order;
    }
}
