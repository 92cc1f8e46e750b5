package dev.hawser.cli;

import dev.hawser.cli.admin.ArchiveFlush;
import dev.hawser.cli.admin.ArchivePurge;
import dev.hawser.cli.admin.ArchiveSet;
import dev.hawser.cli.admin.ArchiveStatusCommand;
import dev.hawser.cli.admin.ArchiveVerify;
import dev.hawser.cli.admin.Audit;
import dev.hawser.cli.admin.ClusterPreferLeaders;
import dev.hawser.cli.admin.ClusterRestore;
import dev.hawser.cli.admin.ClusterUpgrade;
import dev.hawser.cli.admin.CredentialCreate;
import dev.hawser.cli.admin.CredentialList;
import dev.hawser.cli.admin.CredentialRevoke;
import dev.hawser.cli.admin.ErasureList;
import dev.hawser.cli.admin.HoldCommand;
import dev.hawser.cli.admin.KeysEnrol;
import dev.hawser.cli.admin.KeysRevoke;
import dev.hawser.cli.admin.KeysRotate;
import dev.hawser.cli.admin.KeysSplit;
import dev.hawser.cli.admin.NodeAdd;
import dev.hawser.cli.admin.NodeAddress;
import dev.hawser.cli.admin.NodeDrain;
import dev.hawser.cli.admin.NodeLost;
import dev.hawser.cli.admin.NodeRemove;
import dev.hawser.cli.admin.NodeRestore;
import dev.hawser.cli.admin.NodeSafeToStop;
import dev.hawser.cli.admin.NodeVouch;
import dev.hawser.cli.admin.RetentionCommand;
import dev.hawser.cli.admin.ShardsMove;
import dev.hawser.cli.admin.ShardsRebalance;
import dev.hawser.cli.admin.StatusCommand;
import dev.hawser.cli.admin.StreamErase;
import dev.hawser.cli.admin.TenantCreate;
import dev.hawser.cli.admin.TenantDelete;
import dev.hawser.cli.admin.TenantFreeze;
import dev.hawser.cli.admin.TenantList;
import dev.hawser.cli.admin.TenantQuota;
import dev.hawser.cli.admin.TrustExport;
import dev.hawser.cli.admin.TrustRefresh;
import dev.hawser.cli.cluster.ClusterDownCommand;
import dev.hawser.cli.cluster.ClusterInitCommand;
import dev.hawser.cli.cluster.ClusterRestartCommand;
import dev.hawser.cli.cluster.ClusterStartCommand;
import dev.hawser.cli.cluster.ClusterUpCommand;
import dev.hawser.cli.cluster.NodeRunCommand;
import dev.hawser.cli.events.AppendCommand;
import dev.hawser.cli.events.AtomicCommand;
import dev.hawser.cli.events.BatchCommand;
import dev.hawser.cli.events.EventCommand;
import dev.hawser.cli.events.ImportCommand;
import dev.hawser.cli.events.PositionCommand;
import dev.hawser.cli.events.ReadCommand;
import dev.hawser.cli.events.StreamListCommand;
import dev.hawser.cli.events.UsageCommand;
import dev.hawser.cli.proofs.ExportCommand;
import dev.hawser.cli.proofs.ReceiptCommand;
import dev.hawser.cli.proofs.VerifyCommand;
import dev.hawser.cli.support.HawserCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;

/** The command tree. A path of two words puts the command under that noun. */
public final class Commands {
    public record Route(String path, Class<? extends HawserCommand> command) {
        List<String> words() {
            return List.of(path.split(" "));
        }
    }

    /** Commands from another jar, if it is on the class path. */
    public interface Extension {
        void addTo(List<Route> routes);
    }

    static final Map<String, String> NOUNS = Map.ofEntries(
            Map.entry("cluster",
                    "Run a cluster on this machine, prepare one for real machines, place its leaders, restore it, or finish an upgrade."),
            Map.entry("node", "Run a node, or change the cluster's membership."),
            Map.entry("stream", "List a tenant's streams, or erase one."),
            Map.entry("position", "List, reset or delete a tenant's named positions and groups."),
            Map.entry("tenant", "Manage tenants."),
            Map.entry("retention", "Have a tenant's old events expire."),
            Map.entry("hold", "Stop every removal of a tenant's events."),
            Map.entry("erasure", "See what has been removed, and whether it is gone."),
            Map.entry("credential", "Manage credentials."),
            Map.entry("keys", "Rotate or revoke keys, or recover from their theft."),
            Map.entry("trust", "Hand out what services, HTTPS callers and auditors need to trust the cluster."),
            Map.entry("archive", "Set, watch and check the archive, which holds old events and is the backup."),
            Map.entry("shards", "Change where shards live."));

    private Commands() {}

    /** Every command, in the order that the help lists them. */
    static List<Route> all() {
        List<Route> routes = new ArrayList<>();
        // Clusters
        routes.add(new Route("cluster up", ClusterUpCommand.class));
        routes.add(new Route("cluster down", ClusterDownCommand.class));
        routes.add(new Route("cluster start", ClusterStartCommand.class));
        routes.add(new Route("cluster restart", ClusterRestartCommand.class));
        routes.add(new Route("cluster init", ClusterInitCommand.class));
        routes.add(new Route("cluster prefer-leaders", ClusterPreferLeaders.class));
        routes.add(new Route("cluster upgrade", ClusterUpgrade.class));
        routes.add(new Route("cluster restore", ClusterRestore.class));
        routes.add(new Route("node run", NodeRunCommand.class));

        // Events
        routes.add(new Route("append", AppendCommand.class));
        routes.add(new Route("atomic", AtomicCommand.class));
        routes.add(new Route("batch", BatchCommand.class));
        routes.add(new Route("event", EventCommand.class));
        routes.add(new Route("read", ReadCommand.class));
        routes.add(new Route("import", ImportCommand.class));
        routes.add(new Route("stream list", StreamListCommand.class));
        routes.add(new Route("stream erase", StreamErase.class));
        routes.add(new Route("position list", PositionCommand.Listing.class));
        routes.add(new Route("position reset", PositionCommand.Reset.class));
        routes.add(new Route("position delete", PositionCommand.Delete.class));

        // Administration
        routes.add(new Route("status", StatusCommand.class));
        routes.add(new Route("tenant create", TenantCreate.class));
        routes.add(new Route("tenant list", TenantList.class));
        routes.add(new Route("tenant usage", UsageCommand.class));
        routes.add(new Route("tenant quota", TenantQuota.class));
        routes.add(new Route("tenant freeze", TenantFreeze.class));
        routes.add(new Route("tenant unfreeze", TenantFreeze.Undo.class));
        routes.add(new Route("tenant delete", TenantDelete.class));
        routes.add(new Route("retention set", RetentionCommand.Setting.class));
        routes.add(new Route("retention list", RetentionCommand.Listing.class));
        routes.add(new Route("retention clear", RetentionCommand.Clear.class));
        routes.add(new Route("retention resume", RetentionCommand.Resume.class));
        routes.add(new Route("hold add", HoldCommand.Add.class));
        routes.add(new Route("hold release", HoldCommand.Release.class));
        routes.add(new Route("hold list", HoldCommand.Listing.class));
        routes.add(new Route("erasure list", ErasureList.class));
        routes.add(new Route("credential create", CredentialCreate.class));
        routes.add(new Route("credential revoke", CredentialRevoke.class));
        routes.add(new Route("credential list", CredentialList.class));
        routes.add(new Route("node add", NodeAdd.class));
        routes.add(new Route("node address", NodeAddress.class));
        routes.add(new Route("node drain", NodeDrain.class));
        routes.add(new Route("node remove", NodeRemove.class));
        routes.add(new Route("node restore", NodeRestore.class));
        routes.add(new Route("node lost", NodeLost.class));
        routes.add(new Route("node vouch", NodeVouch.class));
        routes.add(new Route("node safe-to-stop", NodeSafeToStop.class));
        routes.add(new Route("keys rotate", KeysRotate.class));
        routes.add(new Route("keys revoke", KeysRevoke.class));
        routes.add(new Route("keys enrol", KeysEnrol.class));
        routes.add(new Route("keys recover", KeysRecover.class));
        routes.add(new Route("keys split", KeysSplit.class));
        routes.add(new Route("trust export", TrustExport.class));
        routes.add(new Route("trust refresh", TrustRefresh.class));
        routes.add(new Route("shards move", ShardsMove.class));
        routes.add(new Route("shards rebalance", ShardsRebalance.class));
        routes.add(new Route("audit", Audit.class));

        // The archive
        routes.add(new Route("archive set", ArchiveSet.class));
        routes.add(new Route("archive flush", ArchiveFlush.class));
        routes.add(new Route("archive purge", ArchivePurge.class));
        routes.add(new Route("archive status", ArchiveStatusCommand.class));
        routes.add(new Route("archive verify", ArchiveVerify.class));
        // Proofs
        routes.add(new Route("receipt", ReceiptCommand.class));
        routes.add(new Route("export", ExportCommand.class));
        routes.add(new Route("verify", VerifyCommand.class));

        ServiceLoader.load(Extension.class).forEach(extension -> extension.addTo(routes));
        return routes;
    }
}
