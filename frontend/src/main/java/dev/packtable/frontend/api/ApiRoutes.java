package dev.packtable.frontend.api;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.PATCH;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;

import dev.packtable.frontend.access.Authenticator;
import dev.packtable.frontend.access.Grant;
import dev.packtable.frontend.access.PushAuthorizer;
import dev.packtable.frontend.access.RepositoryAccess;
import dev.packtable.frontend.admission.AdmissionController;
import dev.packtable.frontend.admission.AdmissionPermit;
import dev.packtable.frontend.admission.RateLimits.Scope;
import dev.packtable.frontend.admission.Workload;
import dev.packtable.frontend.http.Exchange;
import dev.packtable.frontend.http.Route;
import dev.packtable.frontend.request.Heartbeats;
import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.frontend.ssh.SshKeyStore;
import dev.packtable.frontend.usage.UsageService;
import dev.packtable.store.RepositoryStore;
import dev.packtable.table.MetadataTable;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** The endpoints of the REST API. Each request is authenticated and admitted here, and authorized by its endpoint. */
public final class ApiRoutes {
    /** If this request header is {@code true}, no rate limit applies to the call of an admin of {@code *}. */
    public static final String IGNORE_LIMITS_HEADER = "Packtable-Ignore-Limits";

    private static final String REPOSITORY = "/repositories/{repository}";
    private static final String SUBJECT_LIMIT = "/limits/subjects/{subject}";
    private static final String REPOSITORY_LIMIT = "/limits/repositories/{id}";
    private static final String PAGING = "page_size&page_token";
    private static final String BATCH_KIND = "read_batch";
    private static final Set<String> BROWSE_KINDS = Set.of(
            "get_commit",
            "list_commits",
            "list_tree",
            "search_files",
            BATCH_KIND,
            "get_blob",
            "get_object",
            "get_diff",
            "compare_commits",
            "get_blame",
            "get_archive",
            "read_ref_log");

    @FunctionalInterface
    private interface Endpoint {
        void serve(ApiCall call) throws IOException;
    }

    private final Authenticator authenticator;
    private final AdmissionController admission;

    public ApiRoutes(Authenticator authenticator, AdmissionController admission) {
        this.authenticator = authenticator;
        this.admission = admission;
    }

    public List<Route> listRoutes(
            RepositoryStore store,
            RepositoryAccess access,
            PushAuthorizer pushAuthorizer,
            SshKeyStore keyStore,
            MetadataTable metadata,
            Heartbeats heartbeats,
            UsageService usageService,
            MeterRegistry metrics) {
        RepositoryEndpoints repositories = new RepositoryEndpoints(store, access);
        DeletedRepositoryEndpoints deleted = new DeletedRepositoryEndpoints(store.getDeleted());
        MaintenanceEndpoint maintenance = new MaintenanceEndpoint(store, heartbeats);
        RefEndpoints refs = new RefEndpoints(access, pushAuthorizer);
        CommitEndpoints commits =
                new CommitEndpoints(access, pushAuthorizer, new TipQueue(access, pushAuthorizer, metadata, metrics));
        BrowseEndpoints browse = new BrowseEndpoints(access);
        TreeEndpoints trees = new TreeEndpoints(access);
        PoolEndpoints pools = new PoolEndpoints(store);
        SshKeyEndpoints keys = new SshKeyEndpoints(keyStore);
        TransferRecordEndpoints records = new TransferRecordEndpoints(metadata);
        UsageEndpoints usage = new UsageEndpoints(usageService);
        return List.of(
                createRoute(POST, "/repositories", "create_repository", repositories::createRepository),
                createRoute(GET, "/repositories?prefix&" + PAGING, "list_repositories", repositories::listRepositories),
                createRoute(GET, REPOSITORY, "get_repository", repositories::getRepository),
                createRoute(PATCH, REPOSITORY, "update_repository", repositories::updateRepository),
                createRoute(DELETE, REPOSITORY, "delete_repository", repositories::deleteRepository),
                createRoute(
                        GET,
                        "/deleted-repositories?prefix&" + PAGING,
                        "list_deleted_repositories",
                        deleted::listRepositories),
                createRoute(
                        POST, "/deleted-repositories/{id}/restore", "restore_repository", deleted::restoreRepository),
                createRoute(DELETE, "/deleted-repositories/{id}", "purge_repository", deleted::purgeRepository),
                createRoute(POST, REPOSITORY + "/-/maintenance", "run_maintenance", maintenance::runMaintenance),
                createRoute(
                        GET,
                        REPOSITORY + "/-/refs?prefix&commit&order&" + PAGING,
                        "list_refs",
                        new RefListEndpoint(access)::listRefs),
                createRoute(POST, REPOSITORY + "/-/refs", "update_refs", refs::updateRefs),
                createRoute(
                        GET,
                        REPOSITORY + "/-/ref-log?cursor&page_size",
                        "read_ref_log",
                        makePreemptible(refs::readRefLog)),
                createRoute(DELETE, REPOSITORY + "/-/ref-log", "clear_ref_log", refs::clearRefLog),
                createRoute(GET, REPOSITORY + "/-/commit?revision", "get_commit", browse::getCommit),
                createRoute(
                        GET,
                        REPOSITORY + "/-/log?revision&exclude&path&source&author&since&until&" + PAGING,
                        "list_commits",
                        makePreemptible(browse::listCommits)),
                createRoute(
                        GET,
                        REPOSITORY + "/-/tree?revision&path&size&last_commit&recursive&" + PAGING,
                        "list_tree",
                        trees::listTree),
                createRoute(
                        GET,
                        REPOSITORY + "/-/grep?revision&pattern&path&regex&ignore_case&" + PAGING,
                        "search_files",
                        makePreemptible(trees::searchFiles)),
                createRoute(POST, REPOSITORY + "/-/batch", BATCH_KIND, new BatchEndpoint(access)::readBatch),
                createRoute(GET, REPOSITORY + "/-/raw?revision&path", "get_blob", makePreemptible(browse::getBlob)),
                createRoute(GET, REPOSITORY + "/-/objects/{id}", "get_object", makePreemptible(browse::getObject)),
                createRoute(
                        GET,
                        REPOSITORY + "/-/diff?revision&base&source&path&ignore_whitespace&patch&" + PAGING,
                        "get_diff",
                        makePreemptible(browse::getDiff)),
                createRoute(
                        GET,
                        REPOSITORY + "/-/compare?revision&base&source",
                        "compare_commits",
                        makePreemptible(browse::compareCommits)),
                createRoute(
                        GET,
                        REPOSITORY + "/-/blame?revision&path&commit",
                        "get_blame",
                        makePreemptible(browse::getBlame)),
                createRoute(POST, REPOSITORY + "/-/commits", "create_commit", makePreemptible(commits::createCommit)),
                createRoute(POST, REPOSITORY + "/-/merge", "merge_revision", makePreemptible(commits::mergeRevision)),
                createRoute(
                        GET,
                        REPOSITORY + "/-/archive?revision&format",
                        "get_archive",
                        makePreemptible(browse::getArchive)),
                createRoute(
                        GET,
                        "/events?cursor&wait_seconds&page_size",
                        "read_events",
                        new EventEndpoint(store)::readEvents),
                createRoute(
                        GET,
                        "/pool-changes?cursor&page_size",
                        "read_pool_changes",
                        new EventEndpoint(store)::readPoolChanges),
                createRoute(GET, "/pools/{pool}/members?" + PAGING, "list_pool_members", pools::listMembers),
                createRoute(
                        GET, "/pools/{pool}/members/{member}", "get_pool_member", makePreemptible(pools::getMember)),
                createRoute(POST, "/pools/{pool}/pack", "fetch_pool_pack", makePreemptible(pools::fetchPack)),
                createRoute(GET, "/transfer-records?" + PAGING, "list_transfer_records", records::listRecords),
                createRoute(GET, "/transfer-records/{key}", "get_transfer_record", records::getRecord),
                createRoute(POST, "/transfer-records/{key}", "replace_transfer_record", records::replaceRecord),
                createRoute(POST, "/ssh-keys", "add_ssh_key", keys::addKey),
                createRoute(GET, "/ssh-keys?" + PAGING, "list_ssh_keys", keys::listKeys),
                createRoute(GET, "/ssh-keys/{id}", "get_ssh_key", keys::getKey),
                createRoute(PATCH, "/ssh-keys/{id}", "update_ssh_key", keys::updateKey),
                createRoute(DELETE, "/ssh-keys/{id}", "delete_ssh_key", keys::deleteKey),
                createRoute(GET, "/usage?by", "get_usage", usage::getUsage),
                createRoute(
                        GET,
                        "/limits/subjects?" + PAGING,
                        "list_subject_limits",
                        call -> usage.listLimits(call, Scope.SUBJECT)),
                createRoute(GET, SUBJECT_LIMIT, "get_subject_limit", call -> usage.getLimit(call, Scope.SUBJECT)),
                createRoute(PUT, SUBJECT_LIMIT, "set_subject_limit", call -> usage.putLimit(call, Scope.SUBJECT)),
                createRoute(
                        DELETE, SUBJECT_LIMIT, "delete_subject_limit", call -> usage.deleteLimit(call, Scope.SUBJECT)),
                createRoute(
                        GET,
                        "/limits/repositories?" + PAGING,
                        "list_repository_limits",
                        call -> usage.listLimits(call, Scope.REPOSITORY)),
                createRoute(
                        GET, REPOSITORY_LIMIT, "get_repository_limit", call -> usage.getLimit(call, Scope.REPOSITORY)),
                createRoute(
                        PUT, REPOSITORY_LIMIT, "set_repository_limit", call -> usage.putLimit(call, Scope.REPOSITORY)),
                createRoute(
                        DELETE,
                        REPOSITORY_LIMIT,
                        "delete_repository_limit",
                        call -> usage.deleteLimit(call, Scope.REPOSITORY)));
    }

    /** {@code template} is a path and the names of its query parameters, as in {@code /path?first&second}. */
    private Route createRoute(HttpMethod method, String template, String kind, Endpoint endpoint) {
        List<String> parts = List.of(template.split("[?&]"));
        String path = parts.getFirst();
        List<String> parameterNames = parts.subList(1, parts.size());
        boolean hasRepository = path.startsWith(REPOSITORY);
        Workload workload = BROWSE_KINDS.contains(kind) ? Workload.BROWSE : Workload.SMALL;
        boolean isOperatorCall = path.startsWith("/usage") || path.startsWith("/limits/");
        return new Route(method, "/api/v1" + path, kind, exchange -> {
            String target = hasRepository ? exchange.getPathParameter("repository") : kind;
            if (hasRepository) {
                exchange.getRequest().getUsage().setRepository(target);
            }
            Grant grant = authenticator.authenticateRequest(exchange);
            if (!method.equals(GET) && !kind.equals(BATCH_KIND)) {
                grant.requireAuthenticated();
                refuseBrowserCredentials(exchange);
            }
            exchange.checkQueryParameters(parameterNames);
            try (AdmissionPermit permit = admission.createPermit(exchange.getRequest(), grant.subject(), target)) {
                ApiCall call = new ApiCall(exchange, grant, permit, authenticator);
                // An operator needs these calls most under overload, and must be able to lift a limit on their own
                // subject.
                if (!isOperatorCall || !grant.isClusterAdmin()) {
                    call.admit(workload);
                }
                endpoint.serve(call);
                exchange.finish();
            }
        });
    }

    private static Endpoint makePreemptible(Endpoint endpoint) {
        return call -> call.permit().runWithCpuPermit(() -> endpoint.serve(call));
    }

    /** A browser that has shown the status page adds its Basic credentials to the requests of any site's forms. */
    private static void refuseBrowserCredentials(Exchange exchange) {
        String authorization = String.valueOf(exchange.getHeader(HttpHeaderNames.AUTHORIZATION));
        if (exchange.getHeader(HttpHeaderNames.ORIGIN) != null
                && !authorization.toLowerCase(Locale.ROOT).startsWith("bearer ")) {
            throw new ProblemException(Problem.FORBIDDEN, "a request with an Origin header needs a Bearer token");
        }
    }
}
