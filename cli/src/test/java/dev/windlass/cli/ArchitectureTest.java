package dev.windlass.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaFieldAccess.AccessType;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The rules between modules. They are checked here because this module sees all the others. */
class ArchitectureTest {
    private static final JavaClasses PRODUCT = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("dev.windlass");

    private static final String API = "dev.windlass.api..";
    private static final String ENGINE = "dev.windlass.engine..";
    private static final String CLUSTER = "dev.windlass.cluster..";
    private static final String COMPONENTS = "dev.windlass.components..";
    private static final String SERVER = "dev.windlass.server..";

    /** Matches the calls that a simulation could not replay: clocks, threads, unseeded randomness, sockets and files. */
    private static final Pattern OUTSIDE_WORLD = Pattern.compile("""
            java\\.lang\\.System\\.(currentTimeMillis|nanoTime)\\(.*
            | java\\.time\\.(Clock\\..* | \\w+\\.now\\(.*)
            | java\\.lang\\.Thread\\.(<init>|start\\w*|sleep|of\\w+)\\(.*
            | java\\.util\\.Timer\\..* | .*\\.parallel(Stream|Sort)?\\(.*
            | java\\.util\\.concurrent\\.(Executors|\\w*Executor|ForkJoin\\w+|ThreadLocalRandom|locks\\.LockSupport)\\..*
            | java\\.util\\.concurrent\\.CompletableFuture\\.(\\w+Async|orTimeout|completeOnTimeout|delayedExecutor)\\(.*
            | java\\.util\\.(Random|SplittableRandom)\\.<init>\\(\\)
            | java\\.lang\\.Math\\.random\\(\\) | java\\.util\\.UUID\\.randomUUID\\(\\) | java\\.security\\.SecureRandom\\..*
            | java\\.(net|nio\\.file|nio\\.channels)\\..* | java\\.io\\.(File|RandomAccessFile)\\w*\\..*
            """, Pattern.COMMENTS);

    @Test
    void noPackagesFormACycle() {
        slices().matching("dev.windlass.(**)").should().beFreeOfCycles().check(PRODUCT);
    }

    @Test
    void everyOptionIsRead() {
        assertThat(PRODUCT.stream().flatMap(type -> type.getFields().stream()))
                .filteredOn(field -> field.isAnnotatedWith(Option.class) || field.isAnnotatedWith(Mixin.class))
                // The parser itself reads the file that these name.
                .filteredOn(field -> !field.getFullName().matches(".*\\.(NodeCommand.configFile|ConfigFile.file)"))
                .isNotEmpty()
                .allMatch(field -> field.getAccessesToSelf().stream()
                        .anyMatch(access -> access.getAccessType() == AccessType.GET));
    }

    @Test
    void theApiUsesOnlyTheJdk() {
        classes()
                .that()
                .resideInAPackage(API)
                .should()
                .onlyDependOnClassesThat()
                .resideInAnyPackage(API, "java..", "org.jspecify..")
                .check(PRODUCT);
    }

    @Test
    void theComponentsJobUsesOnlyTheApi() {
        noClasses()
                .that()
                .resideInAPackage(COMPONENTS)
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(ENGINE, CLUSTER, SERVER)
                .check(PRODUCT);
    }

    @Test
    void theExamplesUseOnlyTheApi() {
        String examples = "dev.windlass.examples..";
        classes()
                .that()
                .resideInAPackage(examples)
                .should()
                .onlyDependOnClassesThat()
                .resideInAnyPackage(examples, API, "java..")
                .check(PRODUCT);
    }

    @Test
    void theEngineAndTheClusterKnowNothingOfGraphs() {
        noClasses()
                .that()
                .resideInAnyPackage(ENGINE, CLUSTER)
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(COMPONENTS, SERVER, "dev.windlass.traffic..")
                .check(PRODUCT);
    }

    @Test
    void theServerKnowsNoJob() {
        noClasses()
                .that()
                .resideInAPackage(SERVER)
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(COMPONENTS, "dev.windlass.service..")
                .check(PRODUCT);
    }

    @Test
    void onlyTheClusterKnowsWhatThePlatformIsMadeOf() {
        noClasses()
                .that()
                .resideOutsideOfPackage(CLUSTER)
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("org.apache.zookeeper..", "org.apache.bookkeeper..")
                .check(PRODUCT);
        noClasses()
                .that()
                .resideOutsideOfPackages(CLUSTER, "dev.windlass.server.resp")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("io.netty..")
                .check(PRODUCT);
        noClasses()
                .that()
                .resideInAPackage(ENGINE)
                .should()
                .dependOnClassesThat()
                .resideInAPackage(CLUSTER)
                .check(PRODUCT);
    }

    @Test
    void theEngineAndTheJobReachTheWorldOnlyThroughThePlatform() {
        DescribedPredicate<JavaAccess<?>> outside = DescribedPredicate.describe(
                "the target is a clock, a thread, unseeded randomness, a socket or a file",
                access ->
                        OUTSIDE_WORLD.matcher(access.getTarget().getFullName()).matches());
        noClasses()
                .that()
                .resideInAnyPackage(API, ENGINE, COMPONENTS)
                .and()
                .resideOutsideOfPackages("dev.windlass.engine.platform..", "dev.windlass.engine.local..")
                .should()
                .accessTargetWhere(outside)
                .check(PRODUCT);
    }

    @Test
    void onlyTheHttpPackageKnowsTheHttpLibrary() {
        noClasses()
                .that()
                .resideOutsideOfPackage("dev.windlass.server.http")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("org.eclipse.jetty..")
                .check(PRODUCT);
    }
}
