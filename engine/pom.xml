<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>dev.windlass</groupId>
    <artifactId>windlass-parent</artifactId>
    <version>0.8.0</version>
  </parent>

  <artifactId>windlass-engine</artifactId>
  <description>Supersteps, exchange, state, ingest, coordination and recovery.</description>

  <dependencies>
    <dependency>
      <groupId>dev.windlass</groupId>
      <artifactId>windlass-api</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
    <dependency>
      <groupId>com.google.protobuf</groupId>
      <artifactId>protobuf-java</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <!-- Compiles schemas to descriptors. No Java is generated: records are bound to these when they are first used. -->
      <plugin>
        <groupId>io.github.ascopes</groupId>
        <artifactId>protobuf-maven-plugin</artifactId>
        <!-- Later versions need Maven 3.9. -->
        <version>3.10.3</version>
        <configuration>
          <protocVersion>${protobuf.version}</protocVersion>
          <javaEnabled>false</javaEnabled>
          <failOnMissingTargets>false</failOnMissingTargets>
          <fatalWarnings>true</fatalWarnings>
          <ignoreProjectDependencies>true</ignoreProjectDependencies>
          <registerAsCompilationRoot>false</registerAsCompilationRoot>
          <outputDescriptorIncludeImports>true</outputDescriptorIncludeImports>
        </configuration>
        <executions>
          <execution>
            <id>current</id>
            <goals>
              <goal>generate</goal>
            </goals>
            <configuration>
              <sourceDirectories>src/main/proto</sourceDirectories>
              <outputDescriptorFile>${project.build.outputDirectory}/dev/windlass/engine/schema/windlass.binpb</outputDescriptorFile>
            </configuration>
          </execution>
          <execution>
            <id>tests</id>
            <goals>
              <goal>generate-test</goal>
            </goals>
            <configuration>
              <skip>${maven.test.skip}</skip>
              <sourceDirectories>src/test/proto</sourceDirectories>
              <outputDescriptorFile>${project.build.testOutputDirectory}/dev/windlass/engine/schema/samples.binpb</outputDescriptorFile>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <!-- A record that the schema has no place for is a fault in the source, so linting looks for it even without tests. -->
    <profile>
      <id>lint</id>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-surefire-plugin</artifactId>
            <executions>
              <execution>
                <id>check-schema</id>
                <goals>
                  <goal>test</goal>
                </goals>
                <configuration>
                  <skipTests>false</skipTests>
                  <test>SchemaTest</test>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
