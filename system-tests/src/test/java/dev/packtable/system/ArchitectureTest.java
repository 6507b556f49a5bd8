package dev.packtable.system;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noMethods;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.packtable.cli.support.Subprocess;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolRead;
import dev.packtable.store.pool.PoolSnapshot;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.SystemRuntime;
import dev.packtable.store.support.SharedCache;
import java.lang.reflect.RecordComponent;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The dependency rules between modules. */
class ArchitectureTest {
    private static final String CLI = "dev.packtable.cli..";
    private static final String FRONTEND = "dev.packtable.frontend..";
    private static final String STORE = "dev.packtable.store..";
    private static final String TABLE_CLUSTER = "dev.packtable.cluster..";
    private static final String TABLE_API = "dev.packtable.table..";
    private static final Pattern AMBIENT_ACCESS = Pattern.compile(String.join(
            "|",
            "System\\.(currentTimeMillis|nanoTime)",
            "^java\\.time\\.\\w+\\.(now|system)",
            "Math\\.random|UUID\\.randomUUID|ThreadLocalRandom\\.|Random\\.<init>",
            "Thread\\.(<init>|of|start|sleep)",
            "Executors\\.new|Executor\\.<init>|CompletableFuture\\.\\w+(Async|Timeout)|\\.parallel(Stream)?\\("));
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("dev.packtable");

    @Test
    void dependenciesPointDown() {
        layeredArchitecture()
                .consideringOnlyDependenciesInLayers()
                .layer("cli")
                .definedBy(CLI)
                .layer("frontend")
                .definedBy(FRONTEND)
                .layer("store")
                .definedBy(STORE)
                .layer("table-cluster")
                .definedBy(TABLE_CLUSTER)
                .layer("table-api")
                .definedBy(TABLE_API)
                .whereLayer("frontend")
                .mayOnlyAccessLayers("store", "table-api")
                .whereLayer("store")
                .mayOnlyAccessLayers("table-api")
                .whereLayer("table-cluster")
                .mayOnlyAccessLayers("table-api")
                .whereLayer("table-api")
                .mayNotAccessAnyLayer()
                .check(CLASSES);
    }

    @Test
    void tablesKnowNothingOfGit() {
        noClasses()
                .that()
                .resideInAnyPackage(TABLE_API, TABLE_CLUSTER)
                .should()
                .dependOnClassesThat()
                .resideInAPackage("org.eclipse.jgit..")
                .check(CLASSES);
    }

    @Test
    void storeKnowsNoBackendOrTransport() {
        noClasses()
                .that()
                .resideInAPackage(STORE)
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("org.rocksdb..", "io.microraft..", "io.netty..")
                .check(CLASSES);
    }

    @Test
    void frontendUsesOnlyInterfaceOfStore() {

        noClasses()
                .that()
                .resideInAPackage(FRONTEND)
                .should()
                .dependOnClassesThat(resideInAPackage("dev.packtable.store.*.."))
                .check(CLASSES);
    }

    @Test
    void storeTakesTimeRandomnessAndThreadsFromItsRuntime() {
        noClasses()
                .that()
                .resideInAPackage(STORE)
                .and()
                .doNotBelongToAnyOf(SystemRuntime.class)
                .should()
                .accessTargetWhere(DescribedPredicate.describe(
                        "the target is a clock, a global random source or a new thread",
                        access -> AMBIENT_ACCESS
                                .matcher(access.getTarget().getFullName())
                                .find()))
                .check(CLASSES);
    }

    @Test
    void storeServicesAreConstructorArguments() {
        noMethods()
                .that()
                .areDeclaredInClassesThat(belongToAnyOf(
                        PoolSnapshot.class, PoolRead.class, PoolWrite.class, ObjectLoader.class, RepositoryState.class))
                .should()
                .haveRawReturnType(belongToAnyOf(Stream.concat(
                                Stream.of(StoreServices.class, SharedCache.class),
                                Stream.of(StoreServices.class.getRecordComponents())
                                        .map(RecordComponent::getType))
                        .toArray(Class<?>[]::new)))
                .check(CLASSES);
    }

    @Test
    void serversStartNoProcess() {
        noClasses()
                .that()
                .resideInAnyPackage(FRONTEND, STORE, TABLE_CLUSTER, "dev.packtable.cli.node")
                .should()
                .dependOnClassesThat()
                .belongToAnyOf(ProcessBuilder.class, Process.class, Subprocess.class)
                .check(CLASSES);
    }

    @Test
    void packagesFormNoCycle() {
        slices().matching("dev.packtable.(**)").should().beFreeOfCycles().check(CLASSES);
    }
}
