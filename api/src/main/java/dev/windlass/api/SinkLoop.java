package dev.windlass.api;

/** {@link Stream#sink} as a loop of one exchange. */
record SinkLoop(Channel channel, TableSpec spec) implements Loop {
    @Override
    public void entry(Superstep step) {
        Outbox outbox = step.outbox(channel);
        for (Rows batch : step.input()) {
            for (int row = 0; row < batch.size(); row++) {
                outbox.sendCopy(batch, row);
            }
        }
    }

    @Override
    public void step(Superstep step) {
        Table table = step.table(spec);
        for (Rows batch : step.inbox(channel)) {
            int[] slots = table.insertKeysOf(batch);
            for (int row = 0; row < batch.size(); row++) {
                for (int field = 1; field < batch.width(); field++) {
                    table.set(slots[row], field, batch.get(row, field));
                }
            }
        }
    }
}
