package dev.hawser.directory;

import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Credential;
import dev.hawser.directory.records.DirectoryRecord;
import java.util.Map;
import java.util.Objects;

/**
 * What a build of Hawser knows. A cluster's level fixes which kinds of record its directory may hold, so that nodes of
 * different builds apply the same ones. Only tests make another build than {@link #CURRENT}.
 *
 * @param version the release, for people
 * @param newestLevel it knows every level from {@link #FIRST_LEVEL} to this
 * @param kindLevels for each kind of {@code Change} or directory record that came after the first level, its level
 */
public record Build(String version, int newestLevel, Map<Class<?>, Integer> kindLevels) {
    /** Of every genesis. */
    public static final int FIRST_LEVEL = 1;
    /** What came after format 2's release. */
    public static final int SECOND_LEVEL = 2;
    /** What came after format 3's release. */
    public static final int THIRD_LEVEL = 3;
    public static final String WAY_TO_THIRD_LEVEL = "a rolling upgrade needs level 3, so first finish the upgrade to"
            + " release dd38d47e with `hawser cluster upgrade`, or else stop every node and start them all on this release";
    /** What came after level 3's release. */
    public static final int FOURTH_LEVEL = 4;
    /** What came after format 4's release. */
    public static final int FIFTH_LEVEL = 5;
    public static final Build CURRENT = new Build(
            Objects.requireNonNullElse(Build.class.getPackage().getImplementationVersion(), "dev"), FIFTH_LEVEL,
            Map.ofEntries(
                    Map.entry(DirectoryRecord.NamedOrder.class, SECOND_LEVEL),
                    Map.entry(Change.SetFrozen.class, SECOND_LEVEL),
                    Map.entry(Change.SetAddresses.class, SECOND_LEVEL),
                    Map.entry(Change.SetArchive.class, SECOND_LEVEL),
                    Map.entry(Change.PreferLeaders.class, FOURTH_LEVEL),
                    Map.entry(Change.OfRules.class, FOURTH_LEVEL),
                    Map.entry(Change.ResumeExpiry.class, FOURTH_LEVEL),
                    Map.entry(Change.AsOf.class, FIFTH_LEVEL),
                    Map.entry(Change.EndArchiveMove.class, FIFTH_LEVEL),
                    Map.entry(DirectoryRecord.Founded.class, FIFTH_LEVEL),
                    Map.entry(Change.BeginEra.class, SECOND_LEVEL),
                    Map.entry(Change.Premise.class, THIRD_LEVEL),
                    Map.entry(Change.Recall.class, THIRD_LEVEL),
                    Map.entry(DirectoryRecord.Presence.class, THIRD_LEVEL)));

    /** The lowest level at which a change or a record has any effect. */
    int levelOf(Object changeOrRecord) {
        if (changeOrRecord instanceof Change.IssueCredential(Credential issued)) {
            if (issued.access() == Access.CONSUME || issued.expires() != null || issued.erases()) {
                return FOURTH_LEVEL;
            }
            return issued.access().isRole() ? SECOND_LEVEL : FIRST_LEVEL;
        }
        if (changeOrRecord instanceof Change.CreateTenant created && !created.keyDelimiter().isEmpty()) {
            return FOURTH_LEVEL;
        }
        return kindLevels.getOrDefault(
                changeOrRecord instanceof Change.OfRules ? Change.OfRules.class : changeOrRecord.getClass(),
                FIRST_LEVEL);
    }
}
