package dev.hawser.protocol.group;

import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Which worker of a group holds which shard. It is the metadata of the group's position, so the two change together,
 * and only at the version that the writer saw. Times in it are versions of that position.
 *
 * @param founded when the group last began, which a reset makes it do anew; 0 for a position that is no group's
 * @param types {@linkplain #hash a hash} of the types that the workers read
 * @param lastEviction a worker that has not written since may be dead too, and is given nothing
 * @param owners a worker's id for each slot, or {@link #NOBODY}
 */
public record Roster(long founded, long types, long lastEviction, List<Member> members, List<Long> owners) {
    public static final Roster NONE = new Roster(0, 0, 0, List.of(), List.of());
    public static final long NOBODY = 0;
    /** So that an owner takes one byte. */
    public static final int MOST_MEMBERS = 255;
    public static final int MOST_SHARDS = 12_000;
    /** What an event's metadata leaves for members and owners, in base64 and beside the other fields. */
    private static final int ROOM_BYTES = 12_200;
    private static final int MEMBER_BYTES = 21;

    private static final String OPENING = "{\"group\":\"";
    private static final String CLOSING = "\"}";

    /** A worker, which last saved at {@code wroteAt}. */
    public record Member(long id, long wroteAt, int patienceMillis) {}

    public static Roster found(long version, Set<String> types, int width) {
        return new Roster(version, hash(types), 0, List.of(), Collections.nCopies(width, NOBODY));
    }

    /** A worker of format 3's release keeps only the low half of the hash, in which the empty type looks like every type. */
    public boolean isFor(Set<String> read) {
        long hash = hash(read);
        return types == 0 ? read.isEmpty() : types == hash || types == (int) hash;
    }

    private static long hash(Set<String> types) {
        List<String> sorted = types.stream().sorted().toList();
        return Sha256.of(new WireWriter().list(sorted, (type, out) -> out.string(type))).a() << Integer.SIZE
                | Integer.toUnsignedLong(String.join("\n", sorted).hashCode());
    }

    public boolean has(long id) {
        return members.stream().anyMatch(member -> member.id == id);
    }

    public boolean owns(long id, int slot) {
        return slot < owners.size() && owners.get(slot) == id;
    }

    public int load(long id) {
        return Collections.frequency(owners, id);
    }

    public List<Integer> loads() {
        return members.stream().map(member -> load(member.id)).toList();
    }

    /** A worker that would get no shard stays outside, so that spare ones leave nothing behind when they die. */
    public boolean hasRoom() {
        return members.size() < Math.min(owners.size(), MOST_MEMBERS)
                && (members.size() + 1) * MEMBER_BYTES + owners.size() <= ROOM_BYTES;
    }

    /** 0 for one that is no member. */
    public long wroteAt(long id) {
        return members.stream().filter(member -> member.id == id).mapToLong(Member::wroteAt).findAny().orElse(0);
    }

    public boolean hasPatience(long id, int millis) {
        return members.stream().anyMatch(member -> member.id == id && member.patienceMillis == millis);
    }

    public boolean hasWrittenSinceEviction(long id) {
        return members.stream().anyMatch(member -> member.id == id && member.wroteAt >= lastEviction);
    }

    /** Adds the member, or brings it up to date, and gives it every shard that is free. */
    public Roster with(Member writer) {
        return new Roster(founded, types, lastEviction,
                Stream.concat(members.stream().filter(member -> member.id != writer.id), Stream.of(writer)).toList(),
                owners.stream().map(owner -> owner == NOBODY ? writer.id : owner).toList());
    }

    /** After a partial save, which changes only when its writer last saved. */
    public Roster savedBy(long id, long version) {
        return new Roster(founded, types, lastEviction,
                Stream.concat(members.stream().filter(member -> member.id != id), members.stream()
                        .filter(member -> member.id == id)
                        .map(member -> new Member(id, version, member.patienceMillis)))
                        .toList(),
                owners);
    }

    public Roster renamed(long id, long newId) {
        return new Roster(founded, types, lastEviction,
                members.stream().map(
                        member -> member.id == id ? new Member(newId, member.wroteAt, member.patienceMillis) : member)
                        .toList(),
                owners.stream().map(owner -> owner == id ? newId : owner).toList());
    }

    public Roster without(Set<Long> ids) {
        return new Roster(founded, types, lastEviction,
                members.stream().filter(member -> !ids.contains(member.id)).toList(),
                owners.stream().map(owner -> ids.contains(owner) ? NOBODY : owner).toList());
    }

    /** Members without a shard go too, since nothing else would show that they are dead. Live ones come back. */
    public Roster evict(Set<Long> stalled, long evictor, long version) {
        Roster rest = without(stalled);
        return new Roster(founded, types, version,
                rest.members.stream().filter(member -> member.id == evictor || load(member.id) > 0).toList(),
                rest.owners);
    }

    /** Only a shard's owner hands it on, and between batches, so that no event is in two live workers' hands. */
    public Roster shed(long giver) {
        List<Long> takers = members.stream().filter(member -> member.wroteAt >= lastEviction).map(Member::id).toList();
        List<Integer> loads = new ArrayList<>(takers.stream().map(this::load).toList());
        List<Long> next = new ArrayList<>(owners);
        int from = takers.indexOf(giver);
        for (int slot = next.lastIndexOf(giver); from >= 0 && slot >= 0; slot = next.lastIndexOf(giver)) {
            int to = loads.indexOf(Collections.min(loads));
            if (loads.get(from) - loads.get(to) < 2) {
                break;
            }
            next.set(slot, takers.get(to));
            loads.set(from, loads.get(from) - 1);
            loads.set(to, loads.get(to) + 1);
        }
        return new Roster(founded, types, lastEviction, members, next);
    }

    public byte[] encode() {
        if (founded == 0) {
            return new byte[0];
        }
        List<Long> ids = members.stream().map(Member::id).toList();
        byte[] bytes = new WireWriter().number(founded).i64(types).number(lastEviction)
                .list(members, (member, out) -> out.i64(member.id).number(member.wroteAt).number(member.patienceMillis))
                .list(owners, (owner, out) -> out.u8(ids.indexOf(owner) + 1)).toBytes();
        return (OPENING + Base64.getEncoder().encodeToString(bytes) + CLOSING).getBytes(StandardCharsets.US_ASCII);
    }

    /** Any other metadata is that of a plain position. */
    public static Roster decode(byte[] metadata) {
        String text = new String(metadata, StandardCharsets.US_ASCII);
        if (!text.startsWith(OPENING) || !text.substring(OPENING.length()).endsWith(CLOSING)) {
            return NONE;
        }
        try {
            return WireReader.whole(
                    Base64.getDecoder().decode(text.substring(OPENING.length(), text.length() - CLOSING.length())),
                    Roster::read);
        } catch (MalformedException | IllegalArgumentException e) {
            return NONE;
        }
    }

    private static Roster read(WireReader in) {
        long founded = in.number();
        long types = in.i64();
        long lastEviction = in.number();
        List<Member> members = in.list(MOST_MEMBERS, each -> new Member(each.i64(), each.number(), each.smallNumber()));
        return new Roster(founded, types, lastEviction, members, in.list(1 << 16, each -> {
            int rank = each.u8();
            WireReader.require(rank <= members.size(), "no such member");
            return rank == 0 ? NOBODY : members.get(rank - 1).id;
        }));
    }
}
