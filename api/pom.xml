<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>dev.windlass</groupId>
    <artifactId>windlass-parent</artifactId>
    <version>0.8.0</version>
  </parent>

  <artifactId>windlass-api</artifactId>
  <description>What a job's author sees: streams, windows, the loop and its state.</description>

  <profiles>
    <!-- The release carries the Javadoc. The launcher's own builds have no use for it. -->
    <profile>
      <id>javadoc</id>
      <activation>
        <property>
          <name>!windlass.launching</name>
        </property>
      </activation>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-javadoc-plugin</artifactId>
            <version>3.12.0</version>
            <executions>
              <execution>
                <phase>package</phase>
                <goals>
                  <goal>javadoc-no-fork</goal>
                </goals>
                <configuration>
                  <doclint>all,-missing</doclint>
                  <detectOfflineLinks>false</detectOfflineLinks>
                  <quiet>true</quiet>
                  <groups>
                    <group>
                      <title>Start here</title>
                      <packages>dev.windlass.api.keyed</packages>
                    </group>
                    <group>
                      <title>Streams and loops on rows</title>
                      <packages>dev.windlass.api</packages>
                    </group>
                  </groups>
                  <excludePackageNames>dev.windlass.api.unstable</excludePackageNames>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
