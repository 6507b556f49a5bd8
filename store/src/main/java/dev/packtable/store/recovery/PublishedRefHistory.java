package dev.packtable.store.recovery;

import static dev.packtable.store.maintenance.LostData.tryRead;

import com.google.protobuf.ByteString;
import dev.packtable.store.Event;
import dev.packtable.store.ObjectId;
import dev.packtable.store.RefCommand;
import dev.packtable.store.RefLogEntry;
import dev.packtable.store.maintenance.PoolMembers;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.refs.RefLog;
import dev.packtable.store.refs.RefNames;
import dev.packtable.store.refs.RepositoryState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The ref updates of a pool's present and former members, from the event feed and the ref logs. The feed still has those of a
 * log that was cleared, and of a member that was deleted or detached. Immutable.
 */
final class PublishedRefHistory {
    /** The oldest first. */
    private final List<MemberHistory> histories = new ArrayList<>();

    private record MemberHistory(MemberId id, List<String> hiddenPrefixes, List<RefLogEntry> entries) {}

    /** {@code events} are those of all repositories, each repository's in order. */
    PublishedRefHistory(PoolMembers members, Stream<Event> events) {
        Map<String, RepositoryState> membersById = members.readAll()
                .collect(Collectors.toMap(RepositoryState::getPublicId, state -> state, (first, _) -> first));
        String poolPrefix = HexFormat.of().toHexDigits(members.pool().value());
        Map<String, List<RefLogEntry>> entriesById = events.filter(event -> event.type() == Event.Type.REF_UPDATE
                        && (event.repositoryId().startsWith(poolPrefix)
                                || membersById.containsKey(event.repositoryId())))
                .collect(Collectors.groupingBy(
                        Event::repositoryId,
                        Collectors.mapping(
                                event -> new RefLogEntry(
                                        /* sequence= */ 0, event.time(), event.subject(), event.commands()),
                                Collectors.toList())));
        members.forEach(member -> histories.add(new MemberHistory(
                member.getId(),
                member.getSettings().hiddenRefPrefixes(),
                appendLog(entriesById.getOrDefault(member.getPublicId(), List.of()), member))));
        entriesById.keySet().removeAll(membersById.keySet());
        entriesById.forEach((id, entries) ->
                histories.add(new MemberHistory(MemberId.parse(ByteString.fromHex(id)), List.of(), entries)));
        histories.sort(Comparator.comparingLong(history -> history.id().member()));
    }

    /**
     * Returns the sequences of pushes that may have led to the shared or private refs of {@code holder}, in which each
     * push maps names to new values. Each guess of a fork's time differs from its ID's by one of {@code offsetsMillis}.
     */
    Stream<List<Map<String, ObjectId>>> listCandidates(MemberId holder, boolean isShared, List<Integer> offsetsMillis) {
        return histories.stream()
                .filter(history -> history.id().equals(holder))
                .flatMap(own -> Stream.concat(
                        Stream.of(List.of(own)),
                        histories.stream()
                                .takeWhile(parent -> isShared && parent.id().member() < holder.member())
                                .flatMap(parent -> parent.id()
                                                .equals(histories.getFirst().id())
                                        ? Stream.of(List.of(parent, own))
                                        : Stream.of(List.of(parent, own), List.of(histories.getFirst(), parent, own)))))
                .flatMap(lineage -> offsetsMillis.stream()
                        .map(offsetMillis -> listPushes(lineage, isShared, offsetMillis))
                        .distinct());
    }

    /** In {@code lineage}, each member is a fork of the previous one. A fork counts as a deletion of the hidden refs. */
    private static List<Map<String, ObjectId>> listPushes(
            List<MemberHistory> lineage, boolean isShared, int offsetMillis) {
        List<Map<String, ObjectId>> pushes = new ArrayList<>();
        Map<String, ObjectId> refs = new HashMap<>();
        for (int index = 0; index < lineage.size(); index++) {
            MemberHistory member = lineage.get(index);
            boolean isParent = index + 1 < lineage.size();
            long endMillis = isParent ? lineage.get(index + 1).id().getEpochMillis() + offsetMillis : Long.MAX_VALUE;
            for (RefLogEntry entry : member.entries()) {
                if (entry.time().toEpochMilli() <= endMillis) {
                    pushes.add(entry.commands().stream()
                            .filter(command -> RefNames.isBranchOrTag(command.name()) == isShared)
                            .collect(Collectors.toMap(RefCommand::name, RefCommand::newId)));
                    refs.putAll(pushes.getLast());
                }
            }
            if (isParent) {
                refs.values().removeIf(ObjectId.zeroId()::equals);
                pushes.add(refs.keySet().stream()
                        .filter(name -> member.hiddenPrefixes().stream().anyMatch(name::startsWith))
                        .collect(Collectors.toMap(name -> name, _ -> ObjectId.zeroId())));
                refs.putAll(pushes.getLast());
            }
        }
        return pushes;
    }

    /** The feed can lack the end of the log, so the log replaces the {@code published} entries from its first one on. */
    private static List<RefLogEntry> appendLog(List<RefLogEntry> published, RepositoryState member) {
        List<RefLogEntry> log = tryRead(
                        () -> RefLog.read(member).streamEntries(0, _ -> {}).toList())
                .orElse(List.of());
        return Stream.concat(
                        published.stream().takeWhile(entry -> log.isEmpty() || !isStartOf(entry, log.getFirst())),
                        log.stream())
                .toList();
    }

    /** The feed splits a large push into several events. */
    private static boolean isStartOf(RefLogEntry published, RefLogEntry logged) {
        return published.time().equals(logged.time())
                && logged.commands().contains(published.commands().getFirst());
    }
}
