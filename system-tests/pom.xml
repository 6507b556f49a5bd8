<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.packtable</groupId>
    <artifactId>packtable</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>packtable-system-tests</artifactId>

  <dependencies>
    <dependency>
      <groupId>dev.packtable</groupId>
      <artifactId>packtable-cli</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>dev.packtable</groupId>
      <artifactId>packtable-testkit</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>dev.packtable</groupId>
      <artifactId>packtable-bench</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>dev.packtable</groupId>
      <artifactId>packtable-table-api</artifactId>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <executions>
          <execution>
            <id>default-test</id>
            <configuration>
              <excludedGroups>long,exclusive</excludedGroups>
            </configuration>
          </execution>
          <!-- Surefire cannot order classes by duration, so the longest ones are a job of their own in bin/test. -->
          <execution>
            <id>long-test</id>
            <goals>
              <goal>test</goal>
            </goals>
            <configuration>
              <groups>long</groups>
            </configuration>
          </execution>
          <!-- On 2 cores, the chaos run exceeds its timeout beside the clusters of another test JVM. -->
          <execution>
            <id>exclusive-test</id>
            <goals>
              <goal>test</goal>
            </goals>
            <configuration>
              <groups>exclusive</groups>
              <forkCount>1</forkCount>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
