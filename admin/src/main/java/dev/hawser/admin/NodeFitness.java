package dev.hawser.admin;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/**
 * A node's verdict on its own health.
 *
 * @param grade {@code down}, {@code follows_only}, {@code may_lead} or {@code preferred}
 * @param reason empty if it is preferred
 * @param roomPercent its cores' idle time, less their stolen time; 0 if that is negative
 * @param handOversTaken the terms that it has won at the last leader's request
 */
public record NodeFitness(String grade, String reason, int roomPercent, long handOversTaken) {
    public boolean mayLead() {
        return grade.equals("preferred") || grade.equals("may_lead");
    }

    /** Whether its engine or its disk has stopped, though it answers. */
    boolean isStuck() {
        return grade.equals("down");
    }

    void write(WireWriter out) {
        out.string(grade).string(reason).u8(roomPercent).number(handOversTaken);
    }

    static NodeFitness read(WireReader in) {
        NodeFitness fitness = new NodeFitness(in.string(), in.string(), in.u8(), in.number());
        WireReader.require(fitness.grade.matches("[a-z_]{1,32}") && fitness.reason.matches("[ -~]{0,200}"),
                "bad health");
        return fitness;
    }
}
