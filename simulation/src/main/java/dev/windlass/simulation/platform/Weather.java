package dev.windlass.simulation.platform;

/**
 * The small, random troubles that hit all nodes alike. Each is a probability.
 *
 * @param frameLoss that a frame is lost
 * @param frameDelay that a frame is held up for as much as seconds, and overtaken
 * @param storeFailure that a call on ledgers or metadata fails, before or after it has had its effect
 * @param storeDelay that such a call is held up
 */
public record Weather(double frameLoss, double frameDelay, double storeFailure, double storeDelay) {
    public static final Weather CALM = new Weather(0, 0, 0, 0);
}
