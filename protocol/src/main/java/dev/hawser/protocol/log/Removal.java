package dev.hawser.protocol.log;

import dev.hawser.api.Limits;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;

/**
 * Says that some of a tenant's events are to lose their bodies.
 *
 * @param name the stream, the prefix, or nothing for a whole tenant
 * @param through the last index that it covers. The removal of a stream or a tenant is final, and covers every index.
 * @param orderedBy the name of the credential, or the operator, that gave the order
 */
public record Removal(Id128 tenantId, String tenant, Scope scope, String name, long through,
        String orderedBy) implements Ruling {
    /** The version in the head of an erased stream, whose index is then the removal's. No event has it. */
    public static final long ERASED_VERSION = WireReader.MAX_NUMBER;
    static final int KIND = 7;
    private static final long EVERY_INDEX = WireReader.MAX_NUMBER;

    public enum Scope {
        STREAM, PREFIX, TENANT
    }

    public static Removal ofStream(Id128 tenantId, String tenant, String stream, String orderedBy) {
        return new Removal(tenantId, tenant, Scope.STREAM, stream, EVERY_INDEX, orderedBy);
    }

    public static Removal ofPrefix(Id128 tenantId, String tenant, String prefix, long through, String orderedBy) {
        return new Removal(tenantId, tenant, Scope.PREFIX, prefix, through, orderedBy);
    }

    public static Removal ofTenant(Id128 tenantId, String tenant, String orderedBy) {
        return new Removal(tenantId, tenant, Scope.TENANT, "", EVERY_INDEX, orderedBy);
    }

    /** Whether it covers a stream's section in the entry at an index. Saved positions never expire. */
    public boolean covers(Id128 owner, String stream, long index) {
        return tenantId.equals(owner) && index <= through && switch (scope) {
            case STREAM -> stream.equals(name);
            case PREFIX -> stream.startsWith(name) && !stream.startsWith(Limits.RESERVED_PREFIX);
            case TENANT -> true;
        };
    }

    @Override
    public WireWriter write(WireWriter out) {
        tenantId.write(out.u8(KIND)).string(tenant).u8(scope.ordinal());
        return (switch (scope) {
            case STREAM -> out.string(name);
            case PREFIX -> out.string(name).number(through);
            case TENANT -> out;
        }).string(orderedBy);
    }

    public static Removal read(WireReader in) {
        WireReader.require(in.u8() == KIND, "not a removal");
        return readFields(in);
    }

    static Removal readFields(WireReader in) {
        Id128 tenantId = Id128.read(in);
        String tenant = in.string();
        return switch (in.choice(List.of(Scope.values()))) {
            case STREAM -> ofStream(tenantId, tenant, in.string(), in.string());
            case PREFIX -> ofPrefix(tenantId, tenant, in.string(), in.number(), in.string());
            case TENANT -> ofTenant(tenantId, tenant, in.string());
        };
    }
}
