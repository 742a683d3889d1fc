<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>dev.windlass</groupId>
    <artifactId>windlass-parent</artifactId>
    <version>0.8.0</version>
  </parent>

  <artifactId>windlass-release</artifactId>
  <description>The release archive.</description>

  <properties>
    <maven.build.timestamp.format>yyyyMMdd'T'HHmmss</maven.build.timestamp.format>
    <!-- An upgrade unpacks over the release that runs, so no two builds share a folder of jars. -->
    <windlass.libraries>lib/${project.version}-${maven.build.timestamp}</windlass.libraries>
    <staged>${project.build.directory}/staged</staged>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.windlass</groupId>
      <artifactId>windlass-cli</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.windlass</groupId>
      <artifactId>windlass-bench</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.windlass</groupId>
      <artifactId>windlass-checker</artifactId>
      <version>${project.version}</version>
    </dependency>
    <!-- The archive's Maven repository holds it, so it must be built first. -->
    <dependency>
      <groupId>dev.windlass</groupId>
      <artifactId>windlass-testkit</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.windlass</groupId>
      <artifactId>windlass-fixtures</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <skipIfEmpty>true</skipIfEmpty>
        </configuration>
      </plugin>
      <plugin>
        <groupId>org.codehaus.mojo</groupId>
        <artifactId>license-maven-plugin</artifactId>
        <version>2.7.1</version>
        <executions>
          <execution>
            <phase>prepare-package</phase>
            <goals>
              <goal>add-third-party</goal>
            </goals>
            <configuration>
              <outputDirectory>${project.build.directory}/licenses</outputDirectory>
              <excludedGroups>dev\.windlass</excludedGroups>
              <excludedScopes>test,provided</excludedScopes>
              <failOnMissing>true</failOnMissing>
              <force>true</force>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-antrun-plugin</artifactId>
        <version>3.1.0</version>
        <executions>
          <execution>
            <phase>prepare-package</phase>
            <goals>
              <goal>run</goal>
            </goals>
            <configuration>
              <target>
                <delete dir="${staged}"/>
                <!-- The archive leaves the journal out, so each link to it becomes plain text. -->
                <copy todir="${staged}" encoding="UTF-8">
                  <fileset dir=".." includes="*.md docs/**/*.md"/>
                  <filterchain>
                    <replaceregex pattern="\[([^\[\]]*)\]\((\.\./)*journal/[^)]*\)" replace="\1" flags="g"/>
                  </filterchain>
                </copy>
                <!-- The libraries that users build against, laid out as a Maven repository. -->
                <copy file="../pom.xml"
                      tofile="${staged}/maven/dev/windlass/windlass-parent/${project.version}/windlass-parent-${project.version}.pom"/>
                <macrodef name="library">
                  <attribute name="module"/>
                  <sequential>
                    <copy file="../@{module}/target/windlass-@{module}-${project.version}.jar"
                          todir="${staged}/maven/dev/windlass/windlass-@{module}/${project.version}"/>
                    <copy file="../@{module}/pom.xml"
                          tofile="${staged}/maven/dev/windlass/windlass-@{module}/${project.version}/windlass-@{module}-${project.version}.pom"/>
                  </sequential>
                </macrodef>
                <library module="api"/>
                <library module="client"/>
                <library module="engine"/>
                <library module="examples"/>
                <library module="testkit"/>
              </target>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-assembly-plugin</artifactId>
        <version>3.7.1</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>single</goal>
            </goals>
            <configuration>
              <descriptors>
                <descriptor>src/assembly/archive.xml</descriptor>
              </descriptors>
              <finalName>windlass-${project.version}</finalName>
              <appendAssemblyId>false</appendAssemblyId>
              <attach>false</attach>
              <tarLongFileMode>posix</tarLongFileMode>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-failsafe-plugin</artifactId>
        <configuration>
          <systemPropertyVariables>
            <windlass.archive>${project.build.directory}/windlass-${project.version}.tar.gz</windlass.archive>
          </systemPropertyVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
