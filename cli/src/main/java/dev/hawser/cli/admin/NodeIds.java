package dev.hawser.cli.admin;

import dev.hawser.admin.DirectoryQuorum;
import dev.hawser.cli.cluster.Ports;
import dev.hawser.directory.records.Change;
import java.util.List;
import java.util.Map;

/** Chooses a new node's id. */
final class NodeIds {
    private NodeIds() {}

    /**
     * After a put-back the directory may have forgotten a node whose keys the bundles or the profile know as retired. Ids have no
     * gaps, so that one is first put on record as removed.
     */
    static int next(Admin admin) throws InterruptedException {
        int lastInProfile = admin.profile().retirements().keyFloors().keySet().stream().reduce(0, Math::max);
        for (int id = admin.directory().topology().nodes().size() + 1;; id++) {
            DirectoryQuorum quorum = admin.calls().quorum();
            if (id > lastInProfile && !quorum.isAmong(knowRetired(admin, quorum.members(), id))) {
                return id;
            }
            admin.order(List.of(new Change.AddNode(Ports.node(id, "forgotten", "forgotten.invalid", Ports.USUAL_BASE)),
                    Change.RemoveNode.byForce(id)));
        }
    }

    private static List<Integer> knowRetired(Admin admin, List<Integer> nodes, int id) {
        return Admin.await(admin.calls().memories(nodes)).given().entrySet().stream()
                .filter(answer -> answer.getValue().keyFloors().containsKey(id)).map(Map.Entry::getKey).toList();
    }
}
