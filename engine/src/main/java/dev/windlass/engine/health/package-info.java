/**
 * The one model of a node's health, and the time-out and back-off that every judgement of it is made with.
 *
 * <p>Nothing here reads a clock or does I/O: both are passed in. No answer's correctness rests on any of it either. Owners
 * and coordinators are fenced, so a wrong judgement costs time and nothing else.
 */
package dev.windlass.engine.health;
