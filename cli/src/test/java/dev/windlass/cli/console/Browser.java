package dev.windlass.cli.console;

import dev.windlass.fixtures.Launch;
import dev.windlass.fixtures.RunningCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.logging.Level;
import org.openqa.selenium.Alert;
import org.openqa.selenium.By;
import org.openqa.selenium.ElementClickInterceptedException;
import org.openqa.selenium.Keys;
import org.openqa.selenium.NoAlertPresentException;
import org.openqa.selenium.NoSuchElementException;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.WindowType;
import org.openqa.selenium.bidi.browsingcontext.BrowsingContext;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.interactions.PointerInput;
import org.openqa.selenium.interactions.PointerInput.Origin;
import org.openqa.selenium.interactions.Sequence;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;
import org.openqa.selenium.remote.RemoteWebDriver;

/** A real browser, with the steps that a user takes in the console. */
record Browser(RemoteWebDriver driver, Path downloads, List<String> exceptions) implements AutoCloseable {
    private static final Path SCREENSHOTS = Launch.LAUNCHER.resolveSibling("cli/target/screenshots/" + Drivers.NAME);

    /**
     * A script that records every toast message in the page, for {@link #awaitToast}, since a toast disappears after some seconds or
     * when the next comes.
     */
    private static final String RECORD_TOASTS = """
            () => {
              window.toasts = [];
              new MutationObserver((changes) => changes.filter(({ target }) => target.id === 'toast')
                .forEach(({ addedNodes }) => addedNodes.forEach((node) => toasts.push(node.textContent))))
                .observe(document, { childList: true, subtree: true });
            }""";

    /** Selects whatever is still loading. Such a view is about to be replaced, and such a part will move the elements below it. */
    private static final String UNSETTLED = "main[aria-busy=true], main [aria-busy=true]";

    static Browser start(Path directory) throws IOException {
        Path downloads = Files.createDirectory(directory.resolve("downloads"));
        Browser browser = new Browser(Drivers.start(directory, downloads), downloads, new CopyOnWriteArrayList<>());
        browser.driver.script().addJavaScriptErrorHandler(error -> browser.exceptions.add(error.getText()));
        browser.driver.script().pin(RECORD_TOASTS);
        browser.useDesktopScreen();
        return browser;
    }

    void useDesktopScreen() {
        new BrowsingContext(driver, driver.getWindowHandle()).setViewport(1400, 1050);
    }

    void usePhoneScreen() {
        new BrowsingContext(driver, driver.getWindowHandle()).setViewport(390, 844);
    }

    /** Loads a page afresh, as someone does who is sent a link. */
    void open(String url) {
        driver.get("about:blank");
        driver.get(url);
    }

    String url() {
        return driver.getCurrentUrl();
    }

    /** Returns the exact text of each element that a CSS selector finds now. */
    List<String> texts(String selector) {
        String script = "return [...document.querySelectorAll(arguments[0])].map(element => element.textContent)";
        return ((List<?>) driver.executeScript(script, selector))
                .stream().map(String.class::cast).toList();
    }

    /** Returns a script's result for the first element that a selector finds, which the script knows as {@code element}. */
    Object evaluate(String selector, String expression) {
        await(selector);
        String script = "const element = document.querySelector(arguments[0]); return " + expression;
        return Objects.requireNonNull(driver.executeScript(script, selector));
    }

    double measure(String selector, String expression) {
        return ((Number) evaluate(selector, expression)).doubleValue();
    }

    /** Moves fingers at the same time, each between two points that are given from an element's centre. */
    void touch(String selector, Swipe... swipes) {
        onceSettled(selector, () -> evaluate(selector, "element.scrollIntoView({ block: 'center' }) ?? true"));
        Origin centre = Origin.fromElement(driver.findElement(By.cssSelector(selector)));
        List<Sequence> fingers = new ArrayList<>();
        for (Swipe swipe : swipes) {
            PointerInput finger = new PointerInput(PointerInput.Kind.TOUCH, "finger " + fingers.size());
            fingers.add(new Sequence(finger, 0)
                    .addAction(finger.createPointerMove(Duration.ZERO, centre, swipe.fromX, swipe.fromY))
                    .addAction(finger.createPointerDown(0))
                    .addAction(finger.createPointerMove(Duration.ofMillis(200), centre, swipe.toX, swipe.toY))
                    .addAction(finger.createPointerUp(0)));
        }
        driver.perform(fingers);
    }

    record Swipe(int fromX, int fromY, int toX, int toY) {}

    /** Waits until a selector finds something, and returns the texts. */
    List<String> await(String selector) {
        RunningCluster.await(selector, () -> !texts(selector).isEmpty());
        return texts(selector);
    }

    void await(String selector, String text) {
        try {
            RunningCluster.await(text, () -> texts(selector).stream().anyMatch(found -> found.contains(text)));
        } catch (AssertionError e) {
            throw new AssertionError(
                    "No '" + text + "' in " + selector + " of " + texts("#health, #notice, main, #toast"), e);
        }
    }

    /** Waits for a toast that has come since the one that was last waited for, and returns its whole text. */
    String awaitToast(String text) {
        try {
            RunningCluster.await(text, () -> toasts().stream().anyMatch(toast -> toast.contains(text)));
        } catch (AssertionError e) {
            throw new AssertionError("No '" + text + "' among the toasts " + toasts(), e);
        }
        String script = "return toasts.splice(0, 1 + toasts.findIndex((toast) => toast.includes(arguments[0]))).at(-1)";
        return (String) Objects.requireNonNull(driver.executeScript(script, text));
    }

    List<String> toasts() {
        return ((List<?>) driver.executeScript("return toasts"))
                .stream().map(String.class::cast).toList();
    }

    void click(String selector) {
        click(selector, By.cssSelector(selector));
    }

    /** Clicks the link or button that has exactly this text, inside the element with this id. */
    void click(String id, String text) {
        By target = By.xpath("//*[@id='%s']//*[self::a or self::button][.='%s']".formatted(id, text));
        click(text, target);
    }

    /**
     * Clicks an element, and waits until it is enabled. For example, the button for a later window is disabled until the page has
     * heard of one.
     */
    private void click(String what, By target) {
        onceSettled(what, () -> {
            WebElement element = driver.findElement(target);
            if (!element.isEnabled() || !element.isDisplayed()) {
                throw new NoSuchElementException(what + " cannot be clicked yet");
            }
            element.click();
        });
    }

    /** Waits for a question, agrees, and returns its text. */
    String confirm() {
        untilDone("a question", () -> driver.switchTo().alert());
        Alert question = driver.switchTo().alert();
        String text = question.getText();
        question.accept();
        return text;
    }

    /** Waits until the dialog that confirms a retraction shows its preview, and returns the dialog's text. */
    String awaitPreview() {
        await("#question[open] .outlook[aria-busy=false]");
        return texts("#question").getFirst();
    }

    /** Confirms a retraction in its dialog, and returns the dialog's text. */
    String agreeToRetract(String reason) {
        String question = awaitPreview();
        press("#question input", reason, Keys.ENTER);
        return question;
    }

    /** Takes some steps in another tab, while this one's page goes on. */
    void inNewTab(Runnable steps) {
        String first = driver.getWindowHandle();
        driver.switchTo().newWindow(WindowType.TAB);
        try {
            steps.run();
        } finally {
            driver.close();
            driver.switchTo().window(first);
        }
    }

    void decline() {
        untilDone("a question", () -> driver.switchTo().alert().dismiss());
    }

    /** Replaces what an input holds. */
    void type(String selector, String text) {
        onceSettled(selector, () -> {
            WebElement input = driver.findElement(By.cssSelector(selector));
            // Firefox's driver holds the control key until the end of the call.
            input.sendKeys(Keys.chord(Keys.CONTROL, "a"));
            input.sendKeys(text);
        });
    }

    /** Types into a field without waiting for the view to finish loading. */
    void press(String selector, CharSequence... keys) {
        untilDone(selector, () -> driver.findElement(By.cssSelector(selector)).sendKeys(keys));
    }

    /** Replaces what an input holds, and presses Enter. */
    void enter(String selector, String text) {
        type(selector, text + Keys.ENTER);
    }

    String valueOf(String input) {
        return (String) evaluate(input, "element.value");
    }

    void select(String selector) {
        await(selector);
        driver.executeScript("getSelection().selectAllChildren(document.querySelector(arguments[0]))", selector);
    }

    void selectNothing() {
        driver.executeScript("getSelection().removeAllRanges()");
    }

    /** Presses a card's export button, and returns the file's lines. */
    List<String> export(String card, String fileName) throws IOException {
        click(card, "Export CSV");
        Path file = downloads.resolve(fileName);
        RunningCluster.await(fileName, () -> file.toFile().length() > 0);
        List<String> lines = Files.readAllLines(file);
        Files.delete(file);
        return lines;
    }

    void screenshot(String name) throws IOException {
        Files.createDirectories(SCREENSHOTS);
        Files.write(SCREENSHOTS.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
    }

    /** Returns the errors since the last call: exceptions and, in Chromium, breaches of the page's policy and missing files. */
    List<String> errors() {
        List<String> errors = new ArrayList<>(exceptions);
        exceptions.clear();
        if (driver instanceof ChromeDriver) {
            errors.addAll(loggedErrors());
        }
        return errors;
    }

    private List<String> loggedErrors() {
        return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
                .filter(entry -> entry.getLevel().equals(Level.SEVERE))
                .map(LogEntry::getMessage)
                // The browser also logs each refusal of a call, which the console has shown or expected.
                .filter(message -> !message.matches(".*/v1/.* Failed to load resource.*"))
                .toList();
    }

    @Override
    public void close() {
        driver.quit();
    }

    /** Waits until the view and all its parts have been read. */
    void awaitSettled() {
        RunningCluster.await(
                "the view to be read",
                () -> !texts("main .view").isEmpty() && texts(UNSETTLED).isEmpty());
    }

    private void onceSettled(String what, Runnable step) {
        awaitSettled();
        untilDone(what, step);
    }

    /**
     * Retries a step until it succeeds. A view may not be there yet, a live one may be replaced at any moment, and a toast may cover
     * a part of it.
     */
    private static void untilDone(String what, Runnable step) {
        RunningCluster.await(what, () -> {
            try {
                step.run();
                return true;
            } catch (NoAlertPresentException
                    | NoSuchElementException
                    | StaleElementReferenceException
                    | ElementClickInterceptedException _) {
                return false;
            }
        });
    }
}
