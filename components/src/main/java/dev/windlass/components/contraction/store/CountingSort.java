package dev.windlass.components.contraction.store;

/** Sorts the indexes of an array by the small keys that it holds. Indexes with equal keys keep their order. */
public final class CountingSort {
    private CountingSort() {}

    /** Returns the inverse of an {@link #order}: for each index, its position in that order. */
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
