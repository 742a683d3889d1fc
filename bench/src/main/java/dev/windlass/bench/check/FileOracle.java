package dev.windlass.bench.check;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The right labels for a small file without a header, whose first two columns are integer ids. */
public final class FileOracle {
    private final Map<Long, Long> parents = new HashMap<>();
    private final int rows;

    public FileOracle(Path file) throws IOException {
        List<String> lines = Files.readAllLines(file);
        rows = lines.size();
        for (String line : lines) {
            String[] columns = line.split("[, \t]", -1);
            if (columns.length < 2) {
                throw new IllegalArgumentException("this row does not start with two ids: " + line);
            }
            long src = root(Long.parseLong(columns[0]));
            long dst = root(Long.parseLong(columns[1]));
            parents.put(Math.max(src, dst), Math.min(src, dst));
        }
    }

    public int rows() {
        return rows;
    }

    public void judge(Digest claimed) {
        Digest right = Digest.EMPTY;
        for (long account : List.copyOf(parents.keySet())) {
            right = right.plus(account, root(account));
        }
        if (!right.equals(claimed)) {
            throw new WrongAnswer("the file's labels have " + right + ", not " + claimed);
        }
    }

    private long root(long account) {
        long root = account;
        for (long parent = parents.getOrDefault(root, root);
                parent != root;
                parent = parents.getOrDefault(root, root)) {
            root = parent;
        }
        parents.put(account, root);
        parents.put(root, root);
        return root;
    }
}
