package dev.hawser.directory;

import dev.hawser.directory.records.Change;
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
    public static final Build CURRENT = new Build(
            Objects.requireNonNullElse(Build.class.getPackage().getImplementationVersion(), "dev"), THIRD_LEVEL,
            Map.of(DirectoryRecord.NamedOrder.class, SECOND_LEVEL, Change.SetFrozen.class, SECOND_LEVEL,
                    Change.SetAddresses.class, SECOND_LEVEL, Change.SetArchive.class, SECOND_LEVEL,
                    Change.BeginEra.class, SECOND_LEVEL, Change.Premise.class, THIRD_LEVEL,
                    Change.Recall.class, THIRD_LEVEL,
                    DirectoryRecord.Presence.class, THIRD_LEVEL));

    /** The lowest level at which a change or a record has any effect. */
    int levelOf(Object changeOrRecord) {
        if (changeOrRecord instanceof Change.IssueCredential issue && issue.credential().access().isRole()) {
            return SECOND_LEVEL;
        }
        return kindLevels.getOrDefault(changeOrRecord.getClass(), FIRST_LEVEL);
    }
}
