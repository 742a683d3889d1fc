package dev.windlass.cli.console;

import dev.windlass.fixtures.Programs;
import java.nio.file.Path;
import java.util.Map;
import org.openqa.selenium.UnexpectedAlertBehaviour;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.firefox.FirefoxDriver;
import org.openqa.selenium.firefox.FirefoxOptions;
import org.openqa.selenium.firefox.GeckoDriverService;
import org.openqa.selenium.remote.AbstractDriverOptions;
import org.openqa.selenium.remote.RemoteWebDriver;

/** Starts a headless Chromium, or Firefox if the environment variable WINDLASS_TEST_BROWSER names it. */
final class Drivers {
    static final String NAME = System.getenv().getOrDefault("WINDLASS_TEST_BROWSER", "chromium");

    private Drivers() {}

    static RemoteWebDriver start(Path directory, Path downloads) {
        return NAME.startsWith("firefox") ? firefox(downloads) : chromium(directory, downloads);
    }

    private static RemoteWebDriver chromium(Path directory, Path downloads) {
        ChromeOptions options = new ChromeOptions()
                .setBinary(Programs.require(NAME).toFile())
                .addArguments("--headless", "--user-data-dir=" + directory.resolve("profile"))
                .addArguments("--disable-gpu", "--disable-dev-shm-usage", "--disable-quic", "--no-first-run")
                .addArguments("--disable-background-networking", "--disable-component-update", "--disable-sync")
                .setExperimentalOption("prefs", Map.of("download.default_directory", downloads.toString()));
        if (System.getProperty("user.name").equals("root")) {
            // Chromium does not start as root with its sandbox.
            options.addArguments("--no-sandbox");
        }
        configure(options);
        ChromeDriverService service = new ChromeDriverService.Builder()
                .usingDriverExecutable(Programs.require("chromedriver").toFile())
                .build();
        return new ChromeDriver(service, options);
    }

    private static RemoteWebDriver firefox(Path downloads) {
        FirefoxOptions options = new FirefoxOptions()
                .setBinary(Programs.require(NAME))
                .addArguments("--headless")
                // This value selects the folder below.
                .addPreference("browser.download.folderList", 2)
                .addPreference("browser.download.dir", downloads.toString());
        configure(options);
        GeckoDriverService service = new GeckoDriverService.Builder()
                .usingDriverExecutable(Programs.require("geckodriver").toFile())
                .build();
        return new FirefoxDriver(service, options);
    }

    private static void configure(AbstractDriverOptions<?> options) {
        // A secured test cluster has just made its own certificate authority.
        options.setAcceptInsecureCerts(true);
        options.setUnhandledPromptBehaviour(UnexpectedAlertBehaviour.IGNORE);
        // WebDriver BiDi reports errors and sets the viewport in the same way for both browsers.
        options.setCapability("webSocketUrl", true);
    }
}
