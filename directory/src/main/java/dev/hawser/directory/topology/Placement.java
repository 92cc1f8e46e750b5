package dev.hawser.directory.topology;

import dev.hawser.protocol.Shards;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * Every generation of members that was ordered for one shard, from generation 0.
 *
 * @param settled the newest generation proved to have taken over
 */
public record Placement(List<Generation> generations, int settled) {
    /**
     * One set of members.
     *
     * @param voters in order of preference for leading
     * @param orderedAt the directory index that ordered it; 0 for the genesis
     */
    public record Generation(List<Integer> voters, long orderedAt) {}

    static Placement founding(List<Integer> voters) {
        return new Placement(List.of(new Generation(voters, 0)), 0);
    }

    public int ordered() {
        return generations.size() - 1;
    }

    public boolean moving() {
        return settled < ordered();
    }

    /** The members that hold the shard now. */
    public List<Integer> current() {
        return generations.get(settled).voters();
    }

    /** The members that will hold it once every order is carried out. */
    public List<Integer> target() {
        return generations.getLast().voters();
    }

    public boolean hosts(int node) {
        for (int generation = settled; generation < generations.size(); generation++) {
            if (generations.get(generation).voters().contains(node)) {
                return true;
            }
        }
        return false;
    }

    /** The nodes of every generation from the settled one on. */
    public List<Integer> hosts() {
        return moving()
                ? generations.stream().skip(settled).flatMap(each -> each.voters().stream()).distinct().toList()
                : current();
    }

    public Placement withGeneration(List<Integer> voters, long index) {
        return new Placement(Stream.concat(generations.stream(), Stream.of(new Generation(voters, index))).toList(),
                settled);
    }

    void write(WireWriter out) {
        out.list(generations, (each, to) -> to.numbers(each.voters()).number(each.orderedAt())).number(settled);
    }

    static Placement read(WireReader in) {
        Placement placement = new Placement(
                in.list(Integer.MAX_VALUE, from -> new Generation(from.numbers(Shards.MAX_MEMBERS), from.number())),
                in.smallNumber());
        WireReader.require(placement.settled <= placement.ordered(), "settled generation was never ordered");
        return placement;
    }
}
